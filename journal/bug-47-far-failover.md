# A far viewer's failover takes 3 to 6 s (open)

**How it shows.** At 120 ms one way, one viewer in eight has no picture for 5 s after a cut. On real processes, with `--max-asymmetry 2`, it took 5.2 s at a round trip of 380 ms.

**Cause.** The hop between relays uses up the top keyframe's margin. Only a climb checks that, and `feed/latelayer.go` waits for four late keyframes. The cause on real processes has not been found.

**Not fixed yet.** A trial in which two late keyframes suffice gave 2.8 s, but still 3.2 s on two seeds of four.

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `far-failover`, expected to fail.
