# The ceiling on padding kept viewers from a very fast layer

Found by developers, while they tested other fixes.

**How it showed.** After [bug 11's fix](../access/bug-11-padding-has-a-ceiling.md) a viewer on an idle link never reached a layer of 60 Mbps, nor one of 25 Mbps while its scene was still.

**Cause.** To rule out a token bucket, a probe must carry 600 ms more than the layer's edge. It was planned at twice the edge and sent at 100 Mbps for no longer, so it proved too little.
The next began with half the burst spent, and was cut short again. And beside a slow layer no burst that the ceiling allows is enough for 60 Mbps.

**Fix.** The ceiling and its tests are unchanged.
- A probe that cannot go as fast as it should goes on for longer (`probe/settling.go`).
- After a cut, the next waits for the whole burst.
- If that one is cut too, or the burst was the deepest, and the link took all of it, the viewer climbs (`bwe/trust.go`). The search goes on beside the layer's own video, which earns the padding for it.

To climb at the first cut was tried. It put viewers behind policers of about 65 Mbps on a layer that they lost again, and broke `right_layer` on 4 seeds of 8.

| 8 seeds of 4 viewers on 3 relays | seeds that broke: before | after | slowest climb | with no ceiling |
|---|--:|--:|--:|--:|
| 60 Mbps, policers of 40 to 90 Mbps | 3 | 0 | 5.7 s | 3.2 s |
| 60 Mbps, queues of 40 to 120 Mbps | 4 | 0 | 4.5 s | 2.5 s |
| 25 Mbps and still for 40 s, policers of 10 to 36 Mbps | 1 | 0 | 6.0 s | 2.1 s |
| 60 Mbps and still for 40 s, idle links | 8 | 0 | 12.0 s | 2.5 s |

**Cost.** While such a scene stays still the search cannot end, and is begun again within the ceiling: in the last row padding is 31% of the video, for 5% with no ceiling.
A policer that no burst can find may then be found only when the scene moves.

**Tests.** `very-fast-layer`, `still-and-fast` and `very-fast-layer-policed` in `scenarios/regressions` break `right_layer` without the fix. `TestAProbeHasOutgrownTheCeilingOnlyIfItHadTheWholeBurst` has the rule.

**What is left (open).** That last cost breaks `right_layer`. With a still camera of 60 Mbps, behind policers of 35 to 70 Mbps and 400 to 600 ms, 5 seeds of 8 put a viewer on a forbidden layer; none did before the fix.
When the scene moves it freezes for up to 0.3 s, or leaves the layer within 18 s. With a moving scene none of 8 broke. `still-and-fast-policed` is expected to fail.
Under this ceiling no rule gets both right: a still scene earns a burst of 4 MB, and a policer of 64 Mbps and 550 ms passes all of that as an idle link does.
The fix stays, since without it nobody reaches the layer on any link.
