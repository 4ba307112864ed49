# A clip hid what came too late for it

**Found by** an independent test of the operator's tools.

**How it showed.** An inspector on 800 kbps saved the 26 s that had just passed. The last piece reached the store during the download. The file lacked 7 s, nothing was listed as missing, and the exit status was 0. `244ad1e0` has it.

**Cause.** The holes came from a list that was made after the download. Only the time before each file's first frame was compared with it.

**Fix.** The list is made first, and all that it has is compared with what the files' own last boxes say they hold. A piece that comes between the list and the cut is in the file, though it is printed as not known. Listing afterwards and failing was the other way, but then a clip of the last minute would fail by chance.

**Tests.** `TestAClipTellsOfAPieceThatReachedTheStoreTooLateForIt`, `TestAClipFailsIfAListedPieceIsDeletedBeforeItIsCut`.
