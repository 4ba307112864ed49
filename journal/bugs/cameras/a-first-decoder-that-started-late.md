# A first decoder that started late skipped to a later keyframe

**Found by** CI. `TestNoPictureThatIsFedAfterALossPassesForWholeThoughItDiffers` once had 108 of 120 pictures from a stream with no loss.
With eighteen copies on six cores, about one connection in two hundred did that.

**Cause.** A replay's reader had one number for "nothing read yet" and for "begin at the last keyframe". So if a second keyframe came before the first read, as in a burst, all before it was skipped.
The same happened to a delayed viewer's decoder, if its source had stalled before its second keyframe.

**Fix.** A reader is told the unit to begin at. Then 1,193 connections under that load lost nothing.

**Test.** `TestADecoderThatStartsLateSkipsNothingThatWaitedForIt`. The test that found it is unchanged.
