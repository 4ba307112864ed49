# Frames that were dated in clumps kept viewers on a low layer

Found by a tester, with a Go publisher whose `Captured` went in steps of 100 ms, or that read three or four frames at a time.

**Cause.** The tiny steps within a clump became the layer's interval. The long step after it then passed for lost frames, and its time was never counted, so the rate was thousands of times too high.

**Fix.** After four clumps of three frames or more in close succession, the meter starts again, and from then on the frames of a clump share its time evenly. Other sources are measured exactly as before. The tester's viewers now have the top layer in 1 to 3 s.

**Test.** `TestFramesThatAreDatedInClumpsHaveTheirTrueRate` fails without it.

**What it cost.** Such a layer's rate is still wrong for its first four clumps. A source that only begins to clump later loses the memory of its busiest scene, once.

**What a tester then found.** Frames that are dated as each is encoded are 3 to 8 ms apart, which was not taken for a clump, so 960 kbps read as 3,400 to 7,700. Now six runs in a row of three frames or more, under 10 ms apart and each followed by a wait of twice its length, are a habit too.
`TestClumpsWhoseFramesAreSomeMillisecondsApartHaveTheirTrueRate` fails without it. At 3 and 5 ms the tester's publisher reads 961 kbps. At 8 ms, on a busy host, it still read up to 1,570, and its viewer had the top layer.

A camera of over 100 frames a second looks the same if it loses over half of them in just that rhythm. Its rate is then read too low, until 64 frames in a row have come and the meter starts again: `TestAFastCameraThatLosesFramesIsNotTakenForClumps`, `TestAFastCameraThatWasTakenForClumpsSoonHasItsTrueRate`.

**Further apart.** At 10 ms or more they were still not taken for a clump. Now twelve equal runs of three to eight frames, each followed by a long wait, are a habit at any spacing. Runs with a keyframe do not count, since one follows each real loss.
