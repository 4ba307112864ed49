# A far viewer's failover takes 3 to 11 s (open)

Found by the search in simulation, the check on real processes and the audit of tests and documents.

**How it shows.** At 120 ms one way, one viewer in eight has no picture for 5 s after a cut. On real processes, with `--max-asymmetry 2`, it took 5.2 s at a round trip of 380 ms. In a later run 8 of 106 were late, the slowest 8.4 s, and a drain froze one viewer for 5.9 s.

**Cause.** The hop between relays uses up the top keyframe's margin. Only a climb checks that, and `feed/latelayer.go` waits for four late keyframes. On real processes a waning credit, below, is another cause; what is left there has not been traced.

**Not fixed yet.** A trial in which two late keyframes suffice gave 2.8 s, but still 3.2 s on two seeds of four.
In another, one sufficed on the layer that a viewer had just resumed. On 20 seeds freezes fell from 46 to 17, but late failovers rose from 30 to 52, and breaches of `right_layer` from 43 to 55.

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `far-failover`, expected to fail.

## A credit that wanes

With `--max-asymmetry`, far viewers also drop a layer or freeze half a minute after a failover. That is [still open](far-credit-renewed.md).
