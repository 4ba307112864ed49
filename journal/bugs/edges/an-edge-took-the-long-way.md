# An edge never left a far or thin relay

Found by an independent study of edges in the simulator.

**How it showed.** Given relays of several regions, an edge pulled near cameras by way of a region 75 ms off, and its viewers were frozen 29% of the time. It forwarded cameras to a member with 1.1 Mbps out, and theirs were frozen 66%.

**The causes.** It chose among them by a hash of the camera's name. A relay took any edge that dialled it to be of its own region, and named a nearer relay only there.

**The fix.** The edge states a round trip of over 80 ms, and a relay that is further from the edge than half the way to the camera's region names the camera's own relay. Outward, a camera is offered to up to four relays at once, and the first to answer has it. The lab still gives an edge every relay.

**What failed first.** The relay's own measure of the round trip needs video to flow, and so sent the edge on only after a second far handshake: first pictures took 2.3 s. With the edge's word they take 1.35 s. To move a camera once its viewers suffer would wait 15 s for calm, on a link too full to carry the move.

**The test.** `TestAnEdgeTakesTheNearestWayToTheCluster`.

**On real processes.** `steadycast drill` ran both scenarios, once with each build.

| | 244ad1e0: good picture, and frozen | since |
|---|---|---|
| `edge-pulls-the-long-way` | 84.5%, 4.7%; `right_layer` and `base_flows` broke | 100%, 0; all held |
| `edge-forwards-to-a-thin-member` | 40.0%, 59.9%; the same broke, and four of ten were never served | 100%, 0; all held |

**The cost.** Up to three more offers for each forwarded camera, when it starts.

**What is left.** Outward it goes by distance alone, so a thin member that is also the nearest still gets cameras. One name for all gives nothing to choose from.

**Tried for that, in vain** ([the diff](an-edge-took-the-long-way.diff)). A camera whose layers were withheld for 4 s moved to its standby, up to three times. On ten seeds of `edge-beside-a-thin-member`, all 40 viewers stayed low as before, and were frozen for 2.4% of the time, against 2.0%.
The standby is presumably the thin place's other relay, which was not traced. A fix must get the camera out of its region.

**A rarer miss.** Of 100 fresh seeds of `edge-forwards-to-a-thin-member`, five left some viewers a layer low after 30 s. That had [another cause](two-cameras-voided-each-others-probes.md).
