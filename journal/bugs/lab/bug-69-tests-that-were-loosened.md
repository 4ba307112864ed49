# Tests that had been loosened or deleted

Found by the audit of tests and documents.

| What | Now |
|---|---|
| Twelve seeds of each attack on `fresh` had become six, and `flooded-by-tcp` was dropped | Both are back, and pass |
| A late camera's viewer had 60 s to settle, for a promise of 30 | 30 s, and it is still watched until 120 s |
| `TestAKeyframeIsNotMadeLateByALimitThatWasReadLow` was deleted | Back, and expected to fail |
| The model's loss was not compared with the kernel's for several BBR flows | `TestSeveralBBRFlowsLoseAsMuchAsTheKernelsDid`, expected to fail. The lab flatters us beside BBR |
| The test of a Chromium source accepts NEAR LIVE | It now ends by wanting 30 frames in a row LIVE, in each codec, with only the base layer encoded, since two cores cannot always encode three in time |
