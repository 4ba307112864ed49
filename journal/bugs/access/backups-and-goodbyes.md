# Backups of most relays, beside one that had said goodbye

Found by an independent test of the operator's tools.

**The rule.** A relay that said goodbye is not awaited, if most of the members are there.

**How it showed.** `c` says goodbye, and `a` and `b` are backed up. `c` returns, and a revocation is confirmed on all three. All stop, and `a` and `b` are restored. They started without `c`, and gave the token 200.

**A wrong proof.** This was first held to have no fix. Had `c` never returned, the two would have the same bytes and get the same messages, and the rule has them start. But the rule is there so that a *restart* does not wait for a relay which has left. A *restore* of every relay that is there is rare, an operator is at hand, and it can often be recognised.

**Fix.** The file names its own inode and time of birth, which no copy shares. A relay that finds others counts as restored until it has caught up, through further restarts too. A goodbye counts only if some relay that is there has its own disk, which has all that was ever confirmed. On the real programs the token then got 503 until `c` was back, whether the directories were replaced or copied over.

| Considered | Why not |
|---|---|
| The inode alone | Each save makes a new file, and the filesystem may give it the number of the one before last |
| The time of change | A file cannot hold its own, and systemd and Kubernetes change owners at a start |
| Let a goodbye expire | The second history can be as short as the first |
| Count a relay's starts | The count is on the disks that were restored |
| Keep a second mark off the volume | The shipped unit and containers can write nowhere else that lasts, and a machine's snapshot has both |
| The device's number, or the boot's | Both change at a plain reboot, which is just when a goodbye must count |
| Have a goodbye count only if its address refuses calls | A relay that was scaled away has no host to refuse them |

**Tests.** `TestAGoodbyeCountsOnlyBesideADiskThatWasNotRestored`, `TestACopyIsKnownAsRestoredUntilItsRelayHasCaughtUp`.

**Cost.** If all that are there were restored, or moved to other volumes, they wait for one that said goodbye, or for the operator's word. A file of an earlier release counts as restored. `revocations.json` has a new field, which those ignore.

macOS and Windows have the same check, by their own file numbers. It has been compiled there, and not run.

**What has no fix.** A snapshot of a volume, or a hard link, keeps both numbers, so there the proof holds. The revocation is back within 2 s of `c`'s return, and `TestBackupsOfMostRelaysUndoNothingThatOneWhichHadSaidGoodbyeKnows` holds it to that.
That is the trade which the rule makes. The only way out is to await a relay that has said goodbye, and then a cluster that had shrunk would not come back from a power cut by itself.

**Since then** this rule and its tests have been [replaced by waiting](../../decisions/access/no-shortcuts-at-a-start.md).
