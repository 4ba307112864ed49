# A frame that was sharpened, and then saved, had an earlier frame's position

**Found by** an independent test of the pages. On the base layer, four stills of six had the position of a frame 0.1 s earlier, and said so. Saved with no sharpening first, all six had their own.

**Cause.** The page kept the sharp shot, but took only its picture from it. The rest came from the frame as the thin layer had brought it.

**Fix.** A snapshot of a sharpened frame is that shot.

**Test.** `TestAFrameThatWasSharpenedIsSavedWithItsOwnPosition` fails without it. It costs nothing.
