# What a page costs a relay

**Problem.** A page cannot send RTCP, so its twenty reports a second come up a data channel: SCTP, inside DTLS. Our bench had only Go clients, which report by SRTCP, so its figures were those of a viewer that no inspector has.
We gave it sessions like the page's own, and allowed them to cost a fifth of the viewers on a core.

| the channel | viewers for each core | KiB for each viewer |
|---|--:|--:|
| none: the Go client | 507 | 260 |
| Pion's DTLS and SCTP, on their goroutines (`2e680ba`) | 324 | 466 |
| **our own, on the loop** (`8786d8d`) | 492 | 248 |

Each is one run of `steadycast bench --settle 12s --measure 6s` on a busy host. [The performance page](../../../docs/performance.md#pages-and-go-clients) has turns on a quiet one.

**Why.** The loop's own share of the profile hardly moved, so wrapping video in audio costs little. The rest was a report's way from the loop through three goroutines and back, each woken for some 60 bytes, and an acknowledgement's way out through two more.
And DTLS could no longer doze, which is most of the memory.

What is left is 7% of the viewers on a core, in [runs side by side](forwarding-cost.md#a-loss-that-was-the-hosts). By the profile, 4 points are the acknowledgements, each a datagram of its own, and most of the rest is opening records.
One in 200 ms might save 2, but comes nearer to a browser's retransmission timeout on a long path. We have not tried it.

## Options

| | |
|---|---|
| Fewer reports | The lease and the estimator live on them, and the page would no longer be the viewer that we test. Not tried |
| Let Pion make the association, and take it over | Its tags and numbers would have to be read off its packets. Not built |
| **A record layer and a small SCTP, on the loop** | Chosen, though we would rather use a library: Pion has no form of either without goroutines |

It is small because the channel is: one stream, known beforehand, unordered and never retransmitted. Nothing is kept, so there is no window and no retransmission timer.
Pion still does the DTLS handshake, and is dismissed at the first record that proves the far end to have finished. Until then both may write, so our records are numbered from 2³², which Pion's never reach.
The keys come from Pion's exported state, and the cipher is Go's AES-GCM. Tests hold it to Pion's WebRTC, to Chromium and to Firefox.

## What owning it gave

- **A lost report is acknowledged as if it had come.** It would not be sent again, and to report the gap would only shrink the browser's window. We did not measure that by itself.
- **One acknowledgement in 100 ms**, in place of one for every second packet.
- **Both ends begin the handshake**, as before, since waiting for the browser's INIT costs a round trip. Our steps are now repeated every 100 ms.
- **A page whose address has changed is found by its keys**, as a Go client is. While the records were Pion's, the loop could only guess from their numbers, and challenge three suspects.

## What went wrong

The first drill afterwards had no picture at a round trip of 400 ms, and we suspected the new handshake. It was another change of the same hour: the ledger had begun to count a carrier's extra 12 bytes, and
[the test of the way back](../ages/asymmetry.md) knew its own padding by its exact size. Go viewers have no such bytes, so only a browser showed it.

The bench's pages run our SCTP at both ends, and send none of a browser's own receiver reports, of which there is one in a few seconds.
