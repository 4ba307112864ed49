# The link model

**The problem.** The simulator pushes billions of packets, so a link may cost only tens of nanoseconds and should need no
event of its own. The same model has to run on real sockets, or `sim` and `drill` could not be compared.

## A queue that stores nothing

Measured in *work*, the bytes that a link could have sent since the start, a constant rate, steps and a trace are one
thing: a rising curve. A drop-tail queue is then one number, the work promised so far. Its height is that number less the
curve at `now`, and a packet leaves where the curve reaches its place, even if the capacity changes while it waits. A
policer is the same sum without the wait. Cross traffic, TCP included, is played up to the present when a packet enters.

CoDel looked as if it could be settled on entry too, since it is first in, first out. It cannot: it spares a packet when
no more than one MTU waits *behind* it, and under 2.4 Mbps, where one packet outlasts the 5 ms target, that clause is what
keeps it from dropping all the time. So both CoDels hold their packets, except when the link is idle.

| `go test ./lab/netem -bench .` | ns a packet |
|---|---|
| delay alone | 9 |
| drop-tail | 16 |
| drop-tail, jitter, batches, bursty loss | 78 |
| FQ-CoDel, overloaded | 99 |

## Jitter that keeps order

The obvious way is an independent draw for each packet, held back behind the one before. On a fast link every packet then
waits for the unluckiest of its neighbours, and jitter turns into standing delay. We let the delay wander in time instead
(Gauss-Markov, with a memory of two deviations), so that packets far apart are independent and close ones move together.
Mean extra delay and its deviation, for `jitter: 5ms`, with evenly spaced packets for 20 s:

| rate | independent draws | wandering (`go test ./lab/netem -v -run Jitter`) |
|---|---|---|
| 100 kbps | +0.1 ms, 4.8 ms | -0.1 ms, 4.8 ms |
| 4 Mbps | +2.4 ms, 3.7 ms | +0.8 ms, 4.7 ms |
| 200 Mbps | +10.5 ms, 1.9 ms | +1.9 ms, 4.6 ms |

The first column is a five-line loop over the same send times. Holding one draw for a few milliseconds was set aside
unbuilt: it would keep the spacing within a train exact, and flatter any estimator that reads packet pairs.

## Readings of the format

- Loss comes after the queue, so a lost packet has used its capacity, as on a radio link.
- `burst: 1` means independent losses. Read to the letter, it would forbid two in a row.
- `lasts` makes the same two states last in time, whatever is sent. Its bursts hit a link's video and its downloads together.
- A shaper's `burst` is bytes at the starting capacity, like `size`, and stays so when the capacity steps.
- An outage loses what enters in it, and what leaves the queue in it. What is already on the wire arrives.
- Jitter is centred on `delay`, and cut where the sum would go below zero.

## Waking on time

Go's timers wait in `epoll`, in whole milliseconds. Over 2,000 sleeps of 0.2 to 2 ms on an idle machine, `time.Sleep` was
602 us late at the median and 1,138 us at p99; a `timerfd` read through Go's poller, 79 us and 215 us. `lab/link` uses that.
