# Backups of most relays, beside one that had said goodbye

Found by an independent test of the operator's tools. It is open: the rule on who is awaited leaves no fix.

**The rule.** A relay that said goodbye is not awaited, if most of the members are there.

**The proof.** `c` says goodbye, and `a` and `b` are backed up. Then either:

1. `c` never returns; or
2. `c` returns, and a revocation is confirmed on all three.

In both, all stop, `a` and `b` are restored, and `c` is silent. The two have the same bytes on their disks, and get the same messages. The rule has them start in the first history, so they start in the second, where only `c` has the revocation.

| Considered | Why not |
|---|---|
| Doubt a goodbye that comes from a restored file, known by its inode or change time | The first history is a restore too, so that awaits a relay which the rule does not. A snapshot of a volume keeps both anyway |
| Let a goodbye expire | The same, and the second history can be as short as the first |
| Count a relay's starts, so that its return cancels its goodbye | The count is on the disks that were restored |
| A copy of the list outside the state directory | A restored machine loses both |

**How bad it may be.** A confirmed revocation is on every member, so it takes an old or empty disk on *every* relay that is there. The revocation is back within 2 s of `c`'s return. `TestBackupsOfMostRelaysUndoNothingThatOneWhichHadSaidGoodbyeKnows` holds it to that.
