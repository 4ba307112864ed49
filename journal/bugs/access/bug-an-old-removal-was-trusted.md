# An old disk's word of a removal was trusted

Found by an independent test of the operator's tools.

**How it showed.** One of two relays was backed up while the other was removed for a repair. Restored later, and cut off from it, it admitted a token whose revocation both had confirmed.

**Cause.** It doubted its list, but not the removal that was saved beside it, and so took itself for the only member.

**Fix.** At a start, a removed relay that `--peers` still names counts as one that said goodbye. So most members must be there. With `--bus-routes`, a relay never takes itself for the only one.

**Tests.** `TestARemovalThatAnOldDiskMayHaveCountsOnlyAsAGoodbye`.

**Cost.** The last relay of a cluster waits at each start until its settings name no other. If most relays are restored from backups made while the rest had said goodbye, and those are silent, a revocation is still undone. To await those would stop every restart of a cluster that has retired a relay.

**Since then** this rule and its tests have been [replaced by waiting](../../decisions/access/no-shortcuts-at-a-start.md).
