# A starting relay takes no shortcut

**The problem.** Two tests were expected to fail, and each showed a revoked token working again. A relay did not await a member that had said goodbye, if most were there; snapshots of those relays then undid what only that member knew. And an edge's relay started by the cluster's list, which lacks what was revoked on site with no link.

Both shortcuts had been chosen for availability, and then patched: [a file that names its own inode](../../bugs/access/backups-and-goodbyes.md), and [copies at the cluster](../../bugs/edges/bug-an-edge-forgot-its-own-revocation.md). No patch can finish the job, since a harmless restart and a harmful one bring the same bytes and messages.

**The rule now.** A relay admits clients once a peer that has caught up has answered, or all members have, or the operator has given their word.

| Went | Served |
|---|---|
| Four `identity` files, `Restored`, `Doubtful` | the goodbye |
| `following` | the edge's shortcut. It also let an empty relay of an edge start at once if only its lost disk had named its partner |
| `Outdated` | releases before 5e48cfb0. A relay whose peers all answered 405 started unchecked |

**A wrong first plan** kept one exception: a removed relay that `--peers` still names was not awaited if most were there, since a removal is the operator's word. But that word is on the same old disks. Remove `c`, back up `a` and `b`, let `c` return, revoke, and restore both: that is the first bug again, and the inode no longer catches even a plain copy. So whoever `--peers` names is awaited. Taking the name out is a word that no backup of the state holds.

**Cost: the restarts that now need the operator.** No running relay waits, so no failover or rolling restart of a cluster does.

| Restart | Before | Now |
|---|---|---|
| Some relays, while one that admits clients answers | by itself | by itself |
| All, and all come back | by itself | by itself, once the last is back. Before, most were enough if the rest had said goodbye |
| All, and one stays dead that said no goodbye | the word | the word |
| All, and one was retired by SIGTERM and never removed | by itself if most were there | **the word** |
| All, and one was removed and is still in `--peers` | by itself if most were there | **the word** |
| All, and one was removed and is not in `--peers` | by itself | by itself |
| One of an edge's pair, with the other down and the link up | by itself | **the word** |
| An edge's only relay, if it has cluster settings and an empty disk | by itself | **the word**, once |

The word is one file at one relay. Until then the log names who is awaited, and `AwaitingRevocations` fires.

**What no rule can know.** If every running relay is restored from before a member joined or returned, and no setting names that member, nothing tells them that it exists.

**Tests.** `TestBackupsOfMostRelaysUndoNothingThatOneWhichHadSaidGoodbyeKnows` and `TestAnEdgesLostDiskUndoesNothingThatWasRevokedThereWithNoLink` now pass, each on more kinds of disk. Also `TestOneThatSaidGoodbyeIsAwaitedUntilAPeerHasTheOperatorsWord` and `TestARemovalThatAnOldDiskMayHaveExcusesNoRelayThatTheSettingsName`.
