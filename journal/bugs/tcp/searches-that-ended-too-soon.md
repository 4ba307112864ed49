# Searches that ended too soon

What was left after [several TCP connections](../../decisions/tcp/several-connections.md). Each has a test that is expected to fail.

## A window that never grew (spell 3951)

A WebSocket on 10.7 Mbps at 94 ms lost eight segments once, and stayed a layer low for seven minutes. Each search read 5.0 Mbps, for an edge of 5.7, with no loss and no queue:
it had measured the congestion window. By the next, 12 s later, the window was no larger. Clusters that follow each other until it has grown were kept for connections behind a short queue, and this one did not pass for such.

In a trial they also followed two searches in vain on any one connection, if the window alone held the cluster back, and nothing was lost. On six draws of the spell, two are stuck without it, and none with it.
[A later fix](../layers/searches-that-were-given-up.md) goes further.

## 150 s on the base layer, on a real kernel

The link had 2.5 Mbps, 60 ms and 1% loss. The machine stalled: two viewers missed their relay in the same moment. The subflows were reset just then, most likely since one loss behind that delay passed for an overflow,
and were not asked for again for 30 s. The test then silenced three of the new ones in turn, and the viewer of that version went on sending them its reports.

In the last 70 s the wire shows a search about every 10 s, each of one or two clusters of a few kilobytes. So small a cluster lies within one report. If that is lost, the prober takes the cluster for harmful, and rests for up to 8 s.

In `sim`, on 72 such viewers after a dip of 0.8 s:

| | Good picture | Times on a wrong layer |
|---|--:|--:|
| As it is | 99.7% | 1 |
| Reports on three subflows of seven are dropped | 88.8% | 18 |
| And the prober's rest ends when the subflows open | 91.2% | 16 |
| Or a cluster that was not reported is sent again | 98.4% | 6 |

A viewer no longer reports on a silent subflow, and the same test on a real kernel then kept that viewer on its layer. But any way back that loses as much does the same: on UDP, `lossy-way-back` has 97.7% on two seeds,
and 99.6% with that change, of which [a narrower form is in](../layers/searches-that-were-given-up.md).

**A wrong guess:** that the relay's late writes had put each small cluster wholly in doubt. Of 412 clusters in two drills on overloaded cores, none was.

## Not mended

- **Spell 3569** is no cost of subflows. It is stuck on 11 draws of 12, and over twelve seeds its picture is good for 45% of the time with them and 47% without. On a queue of 2.5 kB, a search that has just proved the middle layer
  goes on to the top one, at 3 Mbps on a link of 0.92, and loses packets and the window. A rest of 4 s after that proof mended no draw. With the diff for the window, 9 of 12 are stuck, and the others late.
- **`only-tcp-faults`, seed 452.** The link has 4.346 Mbps, and is read as 4.27 to 4.31 against an edge of 4.28, so searches keep ending undecided. The ledger counts a datagram's 44 bytes of overhead, where a WebSocket has 78.
  Counting those would redraw every run on TCP, and was not tried.
- **Spell 60176**, on UDP. A shaper of 662 kbps lets 16 kB through at 699 with no queue. The cluster stops there, having proved the edge of 676, and the bucket is never learnt. Longer ones read it lower, but a short one passes before the layer is given up.
- **Spell 50285**, on UDP, with salt 301. A policer that has risen keeps its old bucket of 4 MB, which comes off every proof. Clusters are cut short before they outlast it, and the budget allows one every 13 s.
- **The fall on a lossy link** was not traced further.
