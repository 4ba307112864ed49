# Frames that were dated in clumps kept viewers on a low layer

Found by a tester, with a Go publisher whose `Captured` went in steps of 100 ms, or that read three or four frames at a time.

**Cause.** The tiny steps within a clump became the layer's interval. The long step after it then passed for lost frames, and its time was never counted, so the rate was thousands of times too high.

**Fix.** After four clumps of three frames or more in close succession, the meter starts again, and from then on the frames of a clump share its time evenly. Other sources are measured exactly as before. The tester's viewers now have the top layer in 1 to 3 s.

**Test.** `TestFramesThatAreDatedInClumpsHaveTheirTrueRate` fails without it.

**What it cost.** Such a layer's rate is still wrong for its first four clumps. A source that only begins to clump later loses the memory of its busiest scene, once.
