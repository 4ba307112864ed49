# Frames had positions from across a step, or from before a stall

**Found by** independent tests of clips' telemetry.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a step back of up to 0.3 s, the frames before it had later readings | Any such step passed for B-frames | Those only fill the room that the newest picture has left. Anything else begins a timeline | `TestAStepBackThatPassesForBFramesGivesNoPictureALaterReading` |
| So had 34 frames, at seven steps of 1 s | KLV steps before its picture does, and passed for the old clock's | KLV's own steps are followed, and paired with the video's | The same |
| A step forward of 0.8 s gave ten frames posts that much too old | It moved the origin of the whole timeline | One of over 0.3 s begins another | `TestAStepForwardMovesNoEarlierPicturesPost` |
| After a stall, 300 frames had posts 0.45 s older than stated | Packets that queued behind a new decoder passed for pictures held, and so for age | Its first picture counts for none. For a position, none counts beyond the stay that was measured | `TestPicturesThatOnlySeemHeldMoveNoPosition` |

On the real programs, the second and the last now give no wrong frame.

**Cost.** If KLV steps back and its video does not, frames have the last reading from before, with its true age, for the length of the step and half a second, up to 5 s.

**A fault of the fix,** found by an independent test of it. One packet of KLV that was muxed late passed for such a step, and froze the position for 5 s. A reading that is back on the old clock now ends a step: `TestKLVThatIsOutOfOrderHoldsUpNoLaterReading`.
