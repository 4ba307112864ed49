# How long a lease, and when to fail over

**The problem.** A viewer may not start a second feed until the first is sure to have stopped. A short lease makes that quick, but
lapses whenever reports are late, and a lapse is a freeze. A long one was over half of every failover.

A lease is a slack, plus the round trip, plus the time between reports. The slack is now 750 ms, and a failover waits out only
200 ms of it.

## What decides false failovers

Commit `cc74b29` could set the slack (`-X .../internal/clients/viewer.trial=200ms`), and fail over on silence alone
(`-X .../internal/clients/failover.trial=timeout`). The next commit removed both. `field-vans.yaml` with `relays: 3` (seed 4; 90 viewers,
300 s) has no fault, so every move in it is a false failover:

| slack | moves when | false failovers | lapses | frozen | backbone |
|---|---|---|---|---|---|
| 200 ms | the lease is over | 1,297 | 6,177 | 1.19% | 41% |
| 600 ms | the lease is over | 667 | 1,610 | 0.81% | 33% |
| 200 ms | and the standby does better | 9 | 6,310 | 1.42% | 1.2% |
| 400 ms | and the standby does better | 0 | 2,891 | 0.84% | 0.7% |
| 600 ms | and the standby does better | 2 | 1,478 | 0.85% | 0.9% |
| 900 ms | and the standby does better | 1 | 690 | 0.91% | 0.7% |

We had expected the lease's length to decide false failovers. It does not: asking the standby does. So the length is set by a relay
that reads reports late, where video does flow. With 30 viewers and 8 s of `slow_feedback`, and on the small stampede of
[placement.md](../cluster/placement.md) (seed 1):

| slack | viewers lapsed at 300 ms of lag | at 500 ms | fault to keyframe, median | p99 |
|---|---|---|---|---|
| 200 ms | 30 | 30 | 0.75 s | 1.21 s |
| 400 ms | 0 | 30 | 0.93 s | 1.25 s |
| 600 ms | 0 | 0 | 1.15 s | 1.25 s |
| 900 ms | 0 | 0 | 1.36 s | 1.47 s |

That looked like a trade that had to be made, and at first we took 600 ms.

## The standby vouches for the rest

From inside, a relay cannot tell reports that are late from viewers who have gone. But one whose reports are late can still talk to
its neighbours, and a dead one cannot. So a relay pledges to use the last 550 ms of a lease only while the viewer's standby vouches
for it, on a session between the two relays (`control.Bond`, [the protocol](../../../docs/reference/protocol.md#bonds)). The standby knows what it
has vouched, so it knows when it may start. Nothing is assumed about clocks or one-way delays, and a standby that is handed a bond
that it does not know waits out the whole lease.

A relay asks only when some feed is about to need its credit. Otherwise five Pings a second keep the session.

With the lease out of the way the rest showed, and was cut too:

| | before | now | why that is safe |
|---|---|---|---|
| silence before the standby is pinged | 150 ms | 120 ms | it costs only Pings |
| for how long the standby must do better | 240 ms | 120 ms | still 240 for 3 s after the standby was late itself |
| the camera moves after | 500 ms | 370 ms | it too asks its standby |
| both silent, until a third is dialled | 350 ms | 130 ms | still 350 unless the link has been calm for 30 s |

The camera's first keyframes now reach the standby among the viewers' activations, not before them. So a feed or a pull may start
with a keyframe that it has missed by up to 110 ms, and the relay asks for none that the camera is already making.

`scenarios/every-fault.yaml`, seeds 1-8. The figures are the median gap between delivered frames, in ms. The middle column has only
[the frame in hand](../ages/playout-delay-in-the-go-viewer.md), which shortens every freeze.

| | at first | `bf68a87` | now |
|---|--:|--:|--:|
| kill | 1,075 | 899 | 375 |
| pause | 1,030 | 851 | 369 |
| cut from all | 1,037 | 864 | 375 |
| cut from viewers | 1,040 | 859 | 518 |
| cut from cameras | 639 | 507 | 355 |
| fault to keyframe, p50 and p99 | 1,060; 1,499 | 1,063; 1,528 | 579; 964 |
| good picture, worst 1% | 95.0% | 95.7% | 98.0% |

`relay-faults.yaml` at `9a67d2f` breaks no promise on seeds 1-20. Its worst 1% is 99.2%, fault to keyframe is 573 ms at the median,
and the p99 is 1,090 ms in the mean and 1,427 ms on the worst seed.

False failovers on the three-relay `field-vans.yaml`, over seeds 1-8, were 7 at `bf68a87`. The quicker watchdog made that 33. They
went once a standby that had stumbled had to do better for twice as long: 0 then, and 1 now.

**What it costs.** A relay whose standby fails is on a short lease until its pledges run out, for up to about 0.7 s. If it begins
to read reports late just then, its viewers freeze for some 300 ms, which the long lease would have spared them. That is in about 3
of [500 random schedules](../../bugs/failover/fault-search.md). Pledges at first lasted 1.4 s, and then it was in 8. A second guarantor would close the
gap, but the standby would have to reach it before every failover.

Review put the two faults in the other order: reports 400 ms late for a long time, and then the standby killed. All 32 viewers froze,
for 950 ms at the median. A feed that has needed its credit now pledges none for 2 s, which leaves 21 of them frozen, for 337 ms.
**That is still a freeze from a fault off the path.**

Our other mistake was to let a viewer who hops call in the bond. A slow relay is slow to say farewell too, so each hop cost all its
other viewers their credit (`regressions/hop-under-slow-feedback.yaml`).

## A way back that has filled

In `rfc8867/5.3-congested-feedback.yaml` reports wait 750 ms in a queue. Each renewal then bought a few tens of milliseconds, and the picture
stopped for 2 s at a time though the way forward was clear. Longer leases for all would slow every failover. So the Go viewer lengthens its own
to 1.5 s, once round trips have stayed within 250 ms of it for 250 ms. It does so under a new epoch, which needs nothing new of the relay. Our first
version let a Ping lengthen the lease of its own epoch, which gave up a rule for no gain.

Over seeds 1-20 that viewer went from 5.3% frozen and 21 breaches of `base_flows` to 2.7% and 1. The lease stays long until the viewer next moves,
so that one failover may take 0.6 s more. The browser's player does not do this.
That was too late and too little for [an upload that fills a deep queue](../../bugs/layers/an-upload-that-fills-the-way-back.md).

## A relay says when it has stopped

If only the viewer's reports are cut, video flows for one lease, and the viewer would then wait another from the last packet. So a
relay announces a lapse, and from then on only the echo of a later stamp renews the lease. A viewer that hears the announcement and
does not echo it may move at once.

## Considered, and not done

- A refused TCP connection would show a killed relay sooner than any lease. But it shows only that nothing listens for HTTP, as when a
  firewall rejects or a proxy has lost its backend. It is no proof that video has stopped.
- Renewing the lease by way of the standby, or vouching over NATS. The first takes the viewer's round trip, and the second would put
  NATS on the path of video.
- A second standby. What is left of the p99 is the viewers who lose relay and standby together, and need a handshake. It would
  spare them about 0.8 s, for half as many sessions again.
