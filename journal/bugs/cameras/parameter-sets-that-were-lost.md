# A keyframe was given parameter sets whose successors were lost

**Found by** reading the fix for [sets that were dropped](../publishers/parameter-sets-that-were-dropped.md). A WHIP encoder sends its SPS and PPS only when they change, and changes its size during an outage. Every later frame was garbled.

**Cause.** The relay puts the last sets that it has seen on a keyframe that has none, whatever has been lost since.

**Options.** Forgetting the sets at each loss would darken such an encoder for good at its first. A slice's header does not tell the size. But read by the wrong sets, a slice does not end where its bytes do, and the agent already had a reader for that.

**Fix.** That reader moved to `protocol/codec/avc`. A keyframe that is lent sets from before a loss is read to its end (`relay/ingest/lent.go`). If it does not fit, its last packet is kept back, another is asked for, and after 12 s the log says to repeat the sets.

**Tests.** `TestAKeyframeIsNotGivenParameterSetsWhoseSuccessorsWereLost`, on x264's keyframes, and `TestAPublisherCannotKeepARelayReadingKeyframes`.

**Cost.** 1 to 11 ms of a loop for a keyframe of 360p to 1080p, once for each loss, and only for such encoders. Reading is rationed to about a twentieth of the time, so a second loss within 0.25 s of the first can cost one more keyframe.

**What is left.** Of 306 changes among 18 settings of x264, 264 were refused, 12 made no difference to the keyframe, and 30 passed wrongly: the quantiser without CABAC, and a height of 368 for 360.
Those leave a valid stream, so nothing in it can show them: `TestAKeyframeIsNotGivenAPPSWhoseSuccessorChangedOnlyTheQuantiser`.

The reading was later [replaced by a request](../../decisions/cameras/parameter-sets-by-fir.md).
