# An overtaken packet is no loss

**The problem.** On 5 Mbps with 9 ms of jitter that reorders (`field.yaml`'s `jitter`), Go viewers had a good picture 27% of the time, and froze on a link that lost nothing.
`sim --viewer` showed losses of up to 12% and a steady stream of repairs. A report that is cut while a packet is still on its way calls it lost. Probes took that for overflow,
the crowd logic for neighbours, and the viewer asked for every hole the moment that it opened.

## The choice

Every reader of samples could have learnt to take a loss back. There are seven, and a probe that has failed cannot be unfailed. So it is done once, in `path.Ledger`, with RACK's
reordering window (RFC 8985): a missing packet is lost only once one that was sent a window later has arrived. Its sample waits until then, **and so do those behind it**, so that readers
still get them in the order of sending. The window is zero until a packet has turned up late, so a path that keeps order runs exactly as before. `reorder.Buffer` learns a window of its own
for its NACKs, which serves a relay that receives from a camera too.

| `sim`, Go viewers, the ideal encoder | before | after |
|---|--:|--:|
| That link, seeds 1-4: good picture | 27.1% | 100% |
| frozen | 1.36% | 0 |
| kbps | 1,180 | 3,322 |
| padding | 23% | 4.7% |
| `survey links/reordering`, seeds 1-40: cases that break a promise | 15 | 0 |
| worst 1% | 18.2% | 99.7% |

`links/wireless` and `cameras/cellular-uplink` gave the same figures as before. No browser was run for this.

**What we got wrong.** A viewer without RTX is sent the very same packet again, under the same transport number. That looked like reordering by a whole round trip,
opened the window to its limit, and froze an existing test's viewer for 591 ms. It is Karn's ambiguity, and has the same cure: such a session learns no window.

We had expected to need more: the gauge measures noise only on packets that nothing overtook, and so reads it low. With losses gone, that did no harm that we could see.
