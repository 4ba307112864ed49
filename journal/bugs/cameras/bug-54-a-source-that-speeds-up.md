# Bug 54: layers took three times their rate when the source sped up

Found by the review of the camera's side.

**How it showed.** A source went from 10 frames a second to 30 on one connection. The base layer took 900 kbps in both codecs, and was declared as 300.

**The cause.** The frame rate was measured once for each connection, and the encoders spend the same bits on each picture.

**The fix.** `camera/rate.go` follows the rate. If it is over 12% higher for two seconds running, the encoders are made anew; the connection and its dates stay.
They go back after 30 s of a lower rate, though never below the connection's first.

The pictures that a source's encoder and our decoder hold were also counted at the first rate, so an SRT source that had sped up stayed 133 ms older than it was, or dark.
They now follow the rate too (`TestASourceThatSpeedsUpIsNoLongerLateForItsRate`, which fails without that).

**The cost.** Each change is a short gap and a keyframe on every layer. For the 2 to 3 s before it, the layers still take too much.

**The tests.** `TestLayersKeepTheirRatesWhenTheSourceSpeedsUp` fails without the fix. `TestEncodersStartAgainOnlyForALastingChangeOfRate` has the rules.
