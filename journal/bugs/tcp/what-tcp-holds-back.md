# What TCP held back behind a drop was read as the link

Found by developers, while they tested other fixes.

**How it showed.** WebSocket viewers whose links dipped together took each other for a crowd, and stayed a layer low for a minute or for good. And at a fall many were reset, and had no picture for 2 to 4 s.

**Cause.** A packet that a queue drops is never lost to a WebSocket. It arrives a round trip late, at once with all that were behind it. Three readers took that for the link.

| Reader | What it made of it | Now |
|---|---|---|
| The rate at which a queue is served | The wait was a radio's hiccup and the burst was service, so 600 kbps read as 2.3 Mbps. The feed went on writing until a frame was due in the kernel | On a link that is already busy the wait counts, within 3 s of a layer above the base |
| A ramp | The step in delay put the onset at half the link's rate. A ramp repeated alone from there passed, which is the proof of a crowd | It ends at the drop |
| The link's habit of batching | Each burst added to it, and nothing took from it, so noise grew until no ramp could be read | Such a burst is left out |

A drop is a step of three quarters of a round trip, after a packet that had met 12 ms of queue. To end a ramp at any such step was tried: crowds behind a policer then took too much, and had a good picture 71% of the time, for 97%.

A likeness to others could also be believed for ever, since one ramp opens TCP's window for the next. So a gain made alone just after packets have waited for the window now counts against it, unless an address or a group bears the crowd out.

| WebSocket viewers | before | after |
|---|--:|--:|
| `websocket-at-a-fall`: seeds that break | 34 of 40 | 1 of 60 |
| Eight that dip together: good picture, 24 seeds | 90.1% | 99.98% |
| Five at one address, on links of their own | 65.3% | 93.1% |
| Three behind one CoDel queue and address | 98.0% | 99.99% |
| Five behind one policer | 96.8% | 96.4% |
| Five behind one lossy link | 99.8% | 99.2% |
| Ten behind one queue, with no address in common | 99.95% | 99.5% |

**Cost.** The last three rows. Nothing changes over UDP.

**Tests.** `websocket-at-a-fall` and `websockets-that-dip-together` in `scenarios/regressions`, `TestPacketsThatTCPHeldBackDoNotMakeALinkSeemFast`, `TestPacketsThatTCPHeldBackDoNotMakeALinkSeemNoisy`,
`TestASweepReadsWhereTheLinkBecameFull` and `TestAViewerOverTCPFindsOutThatItIsAlone` each fail without the fix.

**What is left (open).** If the window is short before a fall has been measured, the fall passes for a dip of the window, and the layer is kept for up to 3 s: 3 seeds of 60 with eight viewers.
`websocket-fall-unseen` is expected to fail; no fix was tried, since the same patience keeps a lossy link its layer. Behind a policer there is no queue to go by: there the layer [is sounded](a-policer-under-a-websockets-layer.md).
While the first rule acted on the base layer too, bad spell 145 was back 0.3 s late. Two WebSockets share a queue of three packets there, and one's probe cost the other its connection.
Such a pair freezes with none of these rules too, and to take out any one of them let the case pass. So it passes by luck, and the bug is open: `websockets-share-a-short-queue`.
With 40 other draws of its luck, case 145 is late on one whether the rule leaves the base layer out, acts on it too, or is taken out. So the limit to higher layers was judged apart from that case, and stays, by a small margin:

| Time frozen, on the base layer | seeds | with the limit | without | standard error of the difference |
|---|--:|--:|--:|--:|
| That pair | 360 | 2.99% | 3.19% | 0.10 |
| Six whose links fall under it, behind fq_codel | 96 | 1.15% | 1.39% | 0.09 |
| The same behind drop-tail queues | 96 | 1.00% | 0.92% | 0.04 |

The third row is held down by [another bug](../layers/bug-34-other-ways-to-stay-low.md#what-is-left-open).
