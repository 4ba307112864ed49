# A merge wrote through a link

**Found by** an independent test of the operator's tools. Two cards had lost power, and `cp -r` of one into the other destroyed the other's last piece.

**Cause.** Both had `open.mp4`, which was a hard link to the piece.

| Option | Why not |
|---|---|
| No such name | Programs that follow the first version's guide read it, and so does that version after a rollback |
| A symbolic link | `scp` writes through it too, and the first version would rename it into a piece that leads nowhere |
| A piece that is read-only | Root writes it all the same |

**Fix.** It is a copy, which is never synced. It is the first thing to go when the disk is full.

**Cost.** Each byte is written to the kernel twice. Most copies are removed before it writes them out, but not on a disk that is mounted `sync`. After a loss of power, the first version may not see the last piece; it stays for this one.

**Tests.** `TestTwoCardsThatLostPowerAreMergedWhole` and `TestWhatALossOfPowerLeavesOfTheCopyChangesNothing`.
