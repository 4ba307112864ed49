# Several TCP connections, with parity

## The problem

One loss holds up all that follows it on a TCP connection, and halves its window. `lab/sim/testdata/tcp-loss.yaml` had no picture for 2.1% of all time, at 1,151 kbps,
where UDP has 3,500 and no freeze. At a round trip of 200 ms (`tcp-rough.yaml`) it had none for 36% and 65%. And whether a session was on TCP was asked in a dozen files of the feed.

## The design

A feed has a `carrier`: datagrams, one connection, or subflows. The first connection keeps the control messages, in order, and the session ends with it, so leases and failovers are as before.
Up to seven subflows carry the video and the reports, and each may end by itself. Each packet goes to the next subflow whose kernel would send it at once.

To the estimator, subflows are datagrams. `subflow.Reader` makes them so: the first packet that is missing on a subflow was lost, and those behind it get their neighbours' delay.
The existing plan for parity is told that a loss takes several packets. One ceiling keeps a layer within half of what seven Reno windows carry at the loss that was measured,
and within what *one* carries at the rate of losses behind a queue.

## What was tried

Figures are time with no picture, in `sim`. Rows are in order, so each has those above it. Short runs weigh the first seconds more than the files do.

| Change | Gain | Cost |
|---|---|---|
| Subflows after two losses that no queue explains | `tcp-loss` 0.18% at 3,201 kbps; at 200 ms 2.4% and 7.4% | Layers that the windows only just carry flap |
| After any loss, and more headroom | At 200 ms 1.1% and 1.1%; bursts at 100 ms from 2.4% to 0.05% | Good picture behind a policer from 100% to 37%, behind a short queue to 55%. A fall is dark for 20%, not 3% |
| Twice the burst in parity's plan | None | |
| Only after a loss of a packet that followed an idle gap | Short queues and clean falls as before | Slow to begin: 4.2% and 7.6% at 200 ms |
| And never for a clump; from 90 ms after any lone loss | Policers as before, but for thin ones; 1.6% and 1.4% | |
| Each clump during a probe calls for more evidence | Thin policers from 7 broken runs of 12 to 3, as before | Bursts at 40 ms: from 0.6% to 1.2% |
| None in a crowd that fills its link | Two on a short queue from 4.1% to 2.3%, as before | Such a crowd gains nothing |

**A fall on a lossy link** (2 Mbps to 450 kbps, 1% loss) was dark for 8.5% on one connection, and for 39% on subflows. TCP sent every drop again, the feed sent it twice more, and seven windows
of two segments are more than such a link holds. Going back to one connection at an overflow gave 23%, and making no repairs 21%. Resetting the subflows too, which takes back their retransmissions, gave 9.2%,
and doing so at the first losses behind a queue 8.3%.

**`only-tcp-faults`** broke on 4 seeds of 12, and with subflows on 6 of 100, in the drain. No packet followed the old relay's last ones to show their loss. Parity after them, and a reset, mended those seeds, but
14 of the next 100 broke: the next relay began with two or three subflows, and a ceiling from one loss in a hundred packets. The viewer now gives them time to open, and a guess takes no layer away: 0 of 80.
One more seed froze when a retransmission was lost too, so what is two round trips overdue is sent again on another subflow.

**A fall that passed for a dip** (`websocket-fall-unseen`, 4 of 500) needed no subflows. The link had been measured at half the layer's rate, but the feed waited for the window, the queue went, and the target
returned to "what is being sent gets through". It now stays down while both the estimate and what arrives are under 0.7 of the layer.

At 200 ms the middle layer left parity too little room, and froze some viewers for 5% of the time. Where only parity is in time, a layer now needs half as much again of the windows:
from 1.3% to 0.1% at 1% loss, but from 1,172 kbps to 323.

## Where it stands

Means of three seeds that nothing was tuned on.

| | Before | After |
|---|---|---|
| `tcp-loss` | 2.1%, 1,151 kbps | 0.01%, 2,898 |
| 1% and 2% at 200 ms | 36%, 65% | 0.08%, 0.05% |
| 2% in bursts, at 40 and 100 ms | 5.3%, 7.3% | 0.3%, 1.0% |
| The fall on a lossy link, 12 to 24 seeds | 9.7% | **13%** |

Half of that last cost comes from keeping a thin stream to a few subflows, which hides an overflow for longer. Less queue, and leaving the subflows as soon as the link serves slowly, gained a point at most.

## On Linux's own TCP

`scripts/kernel-drill`, one run of 50 s each on a busy machine. The first run with subflows was *worse* than one connection at 20 ms, and dark for 28% at 200 ms.
The relay takes its own delay in writing off each sample, and for a subflow's packet it found that of the next Pong. The simulator has no such delay, so only a real run could show it.

| | One connection | Subflows |
|---|---|---|
| 1% at 40 ms | 1.8%, 1,463 kbps | 0%, 3,500 |
| 1% at 100 ms | 2.2%, 298 | 0%, 1,205 |
| 2% at 200 ms | 47%, 159 | 0%, 300 |
| A download beside it: 5 Mbps, 0.5%, a queue of 80 ms | 3.6 Mbps | 3.6 Mbps; most subflows are closed |
| The relay, with one camera and eight viewers on the top layer at 0.5% | 0.28 cores, 44 MB, 24 descriptors | 0.26, 48, 80 |

One connection was then written a packet at a time too. The relay reads up to twice the true loss there, which was not traced.

A subflow that a NAT had forgotten stayed open at the viewer, which went on sending it reports, and opened no other. Once the rest had been reset, no report arrived, and the picture stopped.
Both real shells now go by when each subflow was last heard. The simulator cannot silence one connection, and does not.
The relay kept such a subflow too, since each renewal of the lease fitted its timeout to an RTO that had backed off. Once paused, its kernel sent old video 1.6 s after the next relay had begun.

## A neighbour's download

On 5 Mbps at 30 ms, with a download that begins after 20 s; means of four seeds in `sim`, in Mbps.

| Queue, loss | Beside UDP | One connection | Subflows |
|---|--:|--:|--:|
| 80 ms, 0.2% | 3.03 | 3.64 | 3.62 |
| 80 ms, 1% | 2.29 | 3.25 | 3.19 |
| CoDel, 0.5% | 1.96 | 3.07 | 3.12 |
| Fair queue, 0.5% | 3.14 | 2.99 | **2.48** |

A fair queue gives each subflow a queue of its own, so none sees the download. That is open.

## Wrong guesses

- That subflows would replace the rules for short queues, policers and dips. They do harm in just those places, and stock players, older clients and viewers behind proxies have one connection anyway. No such rule could go.
- That the feed's own repairs would matter on subflows. With and without them, `tcp-rough` gave 1.6% and 1.8%.
