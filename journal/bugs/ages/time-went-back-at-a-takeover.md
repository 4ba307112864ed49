# Time went back at a takeover

Found by a tester of the core.

**How it showed.** A later publisher took a name, with pictures that were 200 ms old. Viewers were handed a keyframe captured up to 198 ms before their last frame: a stock player in 12 takeovers of 12, and Go viewers in 8.

**Cause.** A feed forgot its last frame with the old clock, and a viewer compared timestamps of two clocks.

**Fix.** After a new clock, a feed begins only with a keyframe captured since it last sent a frame. A viewer asks the same of a clock that has leapt ahead, as at a failover. In 12 more takeovers time went back for nobody.

**Cost.** Such a source's first keyframe may be passed over. The picture then stopped for up to 0.7 s; an encoder that ignores requests adds its keyframe period.

**Tests.** `TestTimeDoesNotGoBackWhenASlowerSourceTakesOver` and `TestAnotherCamerasClockBringsNoFrameFromBeforeTheLast`.
