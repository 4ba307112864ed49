# Who is worst off, and why

**The problem.** Three of an operator's answers were poor, in the list that is read first.

- A viewer with a hiccup of 2 s came before one who was always on the lowest layer, since any second without video outranked all layers.
- A viewer's figures began again at a failover, which is just when they are wanted.
- A viewer on 120 kbps had "the cause is not known", beside a measured 82 kbps.

## The order

The list now adds up the layers missed in each second. A second with no picture counts 8, so that being dark for a quarter of the time equals being on the lowest of three layers for all of it.
That weight is a choice, and was not measured. With the sum alone, a viewer who has just gone dark would take 30 s to pass those on the lowest layer, and could be off a list of 50 meanwhile. So an outage of over 3 s comes first.

## Across a failover

| option | |
|---|---|
| The viewer carries its figures | They would be its word, and every session's packets would change |
| The new relay fetches them as the viewer arrives | Work for each viewer at the worst moment, while nobody may be looking |
| The page's request searches the history | Two more rounds to every relay each 2 s, and a second's wait in each for the dead one |
| **Each report adds what its relay's store has** | Chosen. Two other relays have copies of each relay's record already, and a report is made only when an operator asks |

The seconds from the dead relay's last copy until the viewer arrives are in no record, and are not counted. A relay still picks its own worst by its own samples, so with more viewers than the limit, one whose trouble was all on the last relay can be left out.

## A link under the base layer

The selector calls a link starved only once it stops sending, and as a rule it does not stop. Changing that would move packets, so the reason is put right only where operators read it.
Seconds of 120 with "the link cannot bring even the base layer in time", over three seeds in the simulator:

| viewer's link | by the estimator's limit | by a queue or loss, while less than the base layer arrives |
|---|--:|--:|
| 120 kbps, a queue of 20 ms | 0 | 120 |
| 120 kbps, a queue of 300 ms | 0 | 119 |
| 120 kbps, policed | 29 | 110 |
| 2 Mbps that falls to 120 kbps, a queue of 300 ms | 8 | 106 |
| 200 kbps, a queue of 20 ms | 0 | 80 |
| 400 kbps; 5 Mbps with 10% loss | 0 | 0 |
| 5 Mbps with 150 ms of jitter | 0 | 14 |

The first guess was to ask whether the estimator had found the link's limit. On such a link it does not say so, and paces at twice the base layer's rate. The second is used.
In the last row, frames of the base layer are indeed late for the link's delay. The capacity alone would not do: it read 66 kbps there.

The table is of a first version, which counted a queue only beyond the gauge's margin for noise. Its test failed on 8 of 20 fresh salts: after a fall to 120 kbps that margin grows to 220 ms, since a packet's own time on the link passes for noise. Counting any queue of 100 ms still failed on 9 of 60, where each sample fell between two bursts. So the recent mean of the queue counts too, and 140 salts pass, of which 80 were new.
