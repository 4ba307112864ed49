# A second merge kept a short piece

**Found by** an independent test of the operator's tools.

**How it showed.** A card was merged 2 s into a piece, lost power 7 s later, and was merged again. The directory had 55 of its 270 frames.

**Cause.** An unfinished piece grows under one name, and the guide's `rsync --ignore-existing` keeps the shorter file.

**Fix.** The guide has a second command, which takes the longer of two unfinished pieces and touches nothing else. One command with `--append-verify` would mix two cards' `open.mp4`, which is the only copy that `244ad1e0` writes.

**Test.** `TestASecondMergeBringsTheRestOfAnUnfinishedPiece` runs the guide's commands.
