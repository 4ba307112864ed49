# KLV with no usable timestamp lagged by its link's delay

**Found by** an independent test of the fix for [late video's KLV](late-video-got-another-moments-klv.md). Behind an SRT latency of 3 s, a reading of 3,100 ms was given as 81.
With B-frames, a value that came each second was also missing from a third of the frames.

**Cause.** A reading's arrival was compared with a picture's capture, though it had crossed the same link. And the clock that ages values took every forward step of timestamps that zigzag.

**Fix.** The link's part of the age is allowed for, and a reading is no newer than the picture that it came after. That clock goes by the highest timestamp.

**Tests.** `TestKLVThatIsMatchedByArrivalHasCrossedTheSameLink` and `TestBFramesDoNotAgeAValueFaster`.
