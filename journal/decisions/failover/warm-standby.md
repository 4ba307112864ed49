# A warm standby, and what else it is good for

**The problem.** A new session costs six round trips. A standby costs a second handshake for every viewer, a Ping a second, and a
promised seat.

Both were built. The cold reconnect is in commit `cc74b29` (`-X .../internal/clients/failover.trial=cold`), and was removed in the next. It
is the best that we could make: it starts racing offers as soon as Pings are overdue, while the lease is still running out. On the
small stampede of [placement.md](../cluster/placement.md), seeds 1 and 2:

| | warm | cold |
|---|---|---|
| fault to keyframe, median | 1.15, 1.16 s | 1.30, 1.58 s |
| p99 | 1.25, 1.24 s | 2.53, 2.79 s |
| worst | 1.28, 1.33 s | 2.56, 2.81 s |
| good picture, worst 1% | 96.3%, 96.2% | 93.4%, 93.1% |
| offers made by viewers | 1,338, 1,400 | 720, 695 |

The medians are closer than we guessed, because the lease hides much of a handshake. The tails are not. With no standby nobody
has kept a seat, so some find the next relay full only after a whole handshake, and the 3 s limit is nearly spent.

## A promise refused where there was a seat

An outside check saw one failover take 5.43 s: two relays accepted the viewer again and again, and closed each session at once. They had 9 seats free.
The viewer's standby had been full when the fault came, so it dialled on, and told each new line, as it tells any spare, whose viewer it was. A relay takes that
as a request to keep a seat for the day when *all* of that neighbour's viewers come, and rightly refuses when it has promised too many. But this viewer needed a seat now, not a promise.

With 54 viewers on 2% loss, four relays of 20 seats and six faults, `failover` broke 23 times in 42 seeds. A client now names a partner only while that one
serves it, and it broke 0 times. We thought of letting the relay wait a second before it closes, which would have needed no change to clients. But a viewer gives up
its old standby as soon as a better one answers, so it would have traded a promised seat for none.

Fuller still (`regressions/last-seats.yaml`, 58 viewers for the 60 seats left) showed two more faults. The line being activated named a dead standby as its partner, and was
refused in the same way. And each activation began the race afresh, so a viewer went between the first two relays for 6 s while the fourth stood empty. Of relays that
have failed, the one that did so longest ago is now dialled first. Late failovers there went from 16 in 21 seeds to 2 in 150, of 3.1 and 3.5 s.

## The standby is a witness

Its larger use was not in the plan. Silence cannot tell a dead relay from a gap in a cellular link, but the standby crosses the
same link, so a viewer moves only when the standby keeps answering Pings that the active relay does not. [lease.md](lease.md) has
the figures: 2 false failovers, against 667 on a plain timeout.

## One keyframe for the crowd

Leases end at slightly different times, so the first viewer's keyframe missed the rest, who asked for another 330 ms later. In
`stampede.yaml` (seed 8), five viewers who had stayed put on links of 4.3 to 4.8 Mbps froze for 750 ms at that moment. The relay
now waits up to 150 ms for the other standbys of the same neighbour, and keeps large keyframes further apart.

A failover wants a keyframe on every layer at once. On a tight uplink the top one waited behind the others and came late, so all
were asked for again. The publisher now makes it when the one before has left. With keyframes of six frames on 5.6 Mbps, that and
letting a pull start with a keyframe just missed took the median failover from 830 to 704 ms. Where the uplink has room it costs about 7 ms.

## Hedging offers

At first a second offer went out 300 ms after the first, whatever it was doing. On a 100 kbps return link the two handshakes
slowed each other: `noisy-links.yaml` with four relays, 14 s, seeds 1-6, had 41 breaks of `base_flows` among its thin-return
viewers. Hedging only an offer that has stopped making steps left 10. The relay's first Pong also overtook the last packet of the
handshake, and was dropped. Sending it a millisecond later, and giving TCP time to resend before a hedge, left 3, and took the worst seed's first-frame p99 in `steady-sweep.yaml` from
1.71 to 1.51 s (seeds 1-3: 1.30 to 1.35 s).

With 5% loss on that return link, 6 joins of 400 (seeds 1-20) still took over 2 s. Now none of 600 does (seeds 1-30). [The slowest joins](../clients/slow-joins.md) has the rest.
