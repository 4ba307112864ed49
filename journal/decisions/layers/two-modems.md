# Two modems

## The problem

On one cellular link most of the time without a picture is the outage itself, which no sender can win back. On the better of two recorded LTE links a van had no picture for 4.6% of the time, at 1,871 kbps,
and a drone for 7.5%, at 1,937. The aims were 0.6% at 2,700, and 2% at 1,900 for under 5% more bytes.

## The design

One session, one set of keys and one sequence of transport numbers, over several ICE paths. The receiver's logic is unchanged, so the page's module gains nothing of this.

- `send.Link` gives each packet to the path on which it should arrive first. Each path has its own `path.Gauge` and `capacity.Frames`.
- A packet that is 50 ms overdue goes again on another path, as an ordinary retransmission. Its own transport number says which copy arrived, and its own SRTP index reuses no nonce.
- The ledger hears of a packet only once that packet's path has decided its fate, and so sees one link that keeps order. The feed, the governor and parity needed no rule of their own.
- Feedback and control messages are sealed once and written on every path. SRTP's replay window drops the second copy, which may be seconds old.
- Ages rest on round trips, which bound the clocks over any two paths. Only `--max-asymmetry` speaks of one path, and it is not applied.

Not built: a tunnel under the machines, which would send its copies without regard to the lease, and a session for each modem, which is two feeds.

The feed and the upload still each decide when to repair and how much parity is owed. `Link` writes both kinds of packet, but those rules differ, and one set would change every run's packets.

## What each step gave

Cells are no picture % · kbps, on `scenarios/cellular/two-modems-*.yaml`. Each block has its own seeds, two to seven, and changes one thing from its first row.
"Broken" counts broken promises in `two-paths.yaml`, on steady links that die or differ.

| | Drone | Van | Broken |
|---|---|---|---|
| First form: the layer goes by the best path and 0.6 of the other | 1.97 · 2,560 | 0.76 · 3,103 | |
| by the merged link alone, with 2.4% of padding in place of 1.5% | 1.48 · 2,289 | 0.57 · 2,915 | |
| by the best path alone | 1.44 · 2,393 | 0.59 · 2,947 | |
| rescue after 35 ms, for 3.7% of bytes in place of 2.2% | 2.07 · 2,564 | 0.87 · 3,087 | |
| rescue after 80 ms, for 1.3% | 2.02 · 2,582 | 0.78 · 3,113 | |
| **Second: 0.75 of the best and 0.375 of the other** | 1.53 · 2,256 | 0.41 · 2,870 | 10 |
| without rescue from a queue that has proved slow | 1.77 · 2,227 | 0.51 · 2,867 | 22 |
| the ledger takes no delay up to the widest path's for a queue (kept) | 1.52 · 2,298 | 0.38 · 2,863 | 2 |
| **Third: that** | 1.55 · 2,260 | 0.37 · 2,867 | 3 |
| a path's own queue counts twice in the choice | 1.55 · 2,290 | 0.38 · 2,867 | 0 |
| three times (kept) | 1.52 · 2,276 | 0.39 · 2,866 | 0 |
| twice, and an idle path is measured by a full pair every 2 s | 1.52 · 2,270 | 0.37 · 2,866 | 1 |
| **Fourth: three times** | 1.81 · 2,253 | | |
| the camera keeps its packet pairs (kept) | 1.58 · 2,210 | | |
| packets past the deadline are struck from the ledger | 1.82 · 2,248 | | |
| that, and only the base layer is rescued into a queue of over 80 ms | 1.80 · 2,251 | | |

## Wrong guesses, and bugs

- **That the sum of two estimates was the gain.** It raised the rate and the freezes alike. A margin matters more, since a layer that needs both paths breaks in every stall of either.
- **That packet pairs mean nothing on two paths.** With them a camera stayed on its base layer beside a short, thin path, so they were turned off. The cause was elsewhere:
  that path fills until the longer one is as quick, and the ledger took the rise for the limit of both. Once that was mended the pairs were worth 0.2 points.
- **A longer path looked stalled once the shorter had died**, because its reports had come back by the shorter. Lateness now goes by the receiver's clock, and not by a round trip.
- **A dead path looked healthy again** when an old report came back by the longer one, and what had just been rescued was sent into it. Keeping it stalled until any of its packets arrived passed the test by luck, since that report told of its last ones.
  It now stays stalled until it has got past those that went again.
- **One late packet on a thin path ended a probe of both**, since the ledger sees all behind it as late too. On steady links such a packet now shows no more queue than the widest path has.
  With 500 kbps beside 8 Mbps, 2 of 120 viewers broke `right_layer`, and then none. Padding fell from 3.8% to 1.8%.
- **That the longer path needs no more patience.** When the shorter dies, reports pause for the difference. Allowing for that did not mend the bug above, and was dropped.
  But with paths of 15 and 110 ms, 7 of 72 viewers then froze for 460 ms at the death, and with it none did. It is back.
- **A standby sent into the dead modem**, having no reports yet, and a failover took 3.9 s. It now goes by which paths answer its Pings. Breaks of `failover` on 40 seeds of two very rough paths fell from 250 to 73.
  Most of those that were looked at afterwards are short freezes from a path's death a second before the relay's fault.

## The result

[The guide](../../../docs/reference/feature-measurements.md#two-modems) has the figures. A seed chooses where each trace begins, and so how often both are out at once. Means of three therefore differ:

| Seeds | Drone | Van |
|---|---|---|
| 801 to 803, run only on the last form | 1.71 · 2,259 | 0.57 · 2,820 |
| 401 to 403, never tuned on | 1.51 · 2,144 | 0.54 · 2,848 |
| 404 to 406, likewise | 1.67 · 2,338 | 0.81 · 2,772 |
| 201 to 203, on which the fourth form gave the drone 2.20 | 1.90 · 2,207 | 0.38 · 2,823 |

So the van misses 0.6% on some. On 404 to 406 the base layer alone has no picture for 0.48%. Beside its video the drone sends 1.9% again, 1.3% of padding, 1.6% of parity and 0.9% of control messages. On its first modem alone those come to 8.0%, most of it parity.

The traces fail independently, and real carriers share dead spots, so expect less. No real modem was tried.
