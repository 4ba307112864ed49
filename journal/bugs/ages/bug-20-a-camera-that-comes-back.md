# Bug 20: late frames after a camera came back

Found by the review of the relay.

**How it showed.** A camera was away for 20 minutes, and the viewer's clock was 100 ppm slow. Behind a queue, 88 frames were then shown late, the worst at 479 ms.

**The cause.** The new encoder's timestamps were made to carry on from the relay's bound on the old clock, so the viewer kept its own bound. But during the absence each had run on by its own quartz.
It was done in two places: a feed shifted the timestamps, and a plain WHIP publisher's timeline began there.

**The fix.** A steered viewer gets the timestamps as they are, and so learns the new clock afresh. That also ends the freeze at a later drain, whose next relay knew nothing of the shift.
A plain publisher carries on only from a camera that stopped within 5 s, and 10 ms back, which is more than bounds can part in that time. Otherwise it starts anywhere; [now it always does](a-clock-that-was-carried-on.md). Plain players keep the feed's shift; they hold no bound.

**The cost.** The gap at a camera's restart grows from 192-240 ms to 578-1,216 ms (12 seeds in the simulator).

**The tests.** `TestNoFrameIsLateWhenACameraComesBackAfterAWhile`, `TestADrainFreezesNobodyWhoseCameraOnceRestarted` and `TestAStrangerThatComesBackLaterIsNotDatedByTheOldClock`.

**What is left.** A new clock starts at random, and about once in 100,000 restarts falls within 400 ms ahead of a viewer's old bound. Ages are then too low until a frame seems to come from the future.
