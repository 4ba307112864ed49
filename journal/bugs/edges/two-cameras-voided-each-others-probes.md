# An edge's cameras stayed a layer low on a wide link

**Found by** an independent study of edges, as 5 seeds in 100 of `edge-forwards-to-a-thin-member`, and by an independent test of the core: after a failover, the last of fourteen cameras had its top layer after 26 to 37 s, on a link that was 1% full.

**Causes.** The thin member had no part in it.

- A camera's proof of room lapses when the others' load has grown, and that load counted their probes. Each turn began just after another camera's probe, so two cameras could void each other's proofs for a minute.
- One camera probed at a time, however wide the link.

**Fix** (`upload/turns.go`, `relay/edgelink.go`). A link is wide if it has shown no limit, and its senders' packet trains together put it at 2.5 times their video. There, probes are no load, and two more cameras share a turn than have already climbed.

Good picture, on twelve seeds that we had not worked on:

| The edge's link | Before | Probes are no load | And several climb at once |
|---|--:|--:|--:|
| 1 Gbps, fourteen cameras | 89.4% | 97.4% | 98.7% |
| A policer of 9 Mbps, which they nearly fit | 99.7% | 99.7% | 99.7% |
| A policer of 6 Mbps | 98.7% | 97.2% | 97.0% |
| A policer of 15 Mbps, six cameras of 3.5 Mbps | 98.5% | 97.1% | 97.5% |

**What failed.** With probes left out on every link, a thin member's pulls flapped again: 96.1% for 98.1%.
Three times as many at each turn left 92% behind the policer of 6 Mbps, on other seeds where this leaves 95%, for 98%.
While the width was judged by all that was delivered, probes that went together each asked for more than the last, and sent 60 Mbps.

`edge-forwards-to-a-thin-member` then held on 60 fresh seeds of 60, and in one drill on real processes.
On real processes the last of fourteen cameras had its top layer 15 s after a kill, which is still over the 10 s promised. `TestManyMoreCamerasOfAnEdgeHaveTheirLayersWithinTenSeconds` is expected to fail.

**Tests.** `TestAnEdgeBesideAThinMemberHasItsTopLayersInTimeOnARareSeed` and `TestTheCamerasOfAnEdgeWithAWideLinkDoNotClimbOneAtATime`.

**Cost.** A policer looks wide until it is met. Behind one that is too tight for the top layers, cameras overshoot sooner, and the picture is good for one to three points less of the first minute.
