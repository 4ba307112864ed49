# How long a lease, and when to fail over

**The problem.** A viewer may not start a second feed until the first is sure to have stopped, so every failover waits out the
lease. A short one makes that quick, but lapses whenever reports are late, and a lapse is a freeze.

The lease is a slack, plus the round trip, plus the time between reports. Commit `cc74b29` could set the slack
(`-X .../internal/viewer.trial=200ms`), and fail over on silence alone (`-X .../internal/failover.trial=timeout`). The next commit
removed both.

`field-vans.yaml` with `relays: 3` (seed 4; 90 viewers, 300 s) has no fault, so every move in it is a false failover:

| slack | moves when | false failovers | lapses | frozen | backbone |
|---|---|---|---|---|---|
| 200 ms | the lease is over | 1,297 | 6,177 | 1.19% | 41% |
| 600 ms | the lease is over | 667 | 1,610 | 0.81% | 33% |
| 200 ms | and the standby does better | 9 | 6,310 | 1.42% | 1.2% |
| 400 ms | and the standby does better | 0 | 2,891 | 0.84% | 0.7% |
| **600 ms** | **and the standby does better** | 2 | 1,478 | 0.85% | 0.9% |
| 900 ms | and the standby does better | 1 | 690 | 0.91% | 0.7% |

We had expected the lease's length to decide false failovers. It does not: asking the standby does. And from 400 ms up the
lapses cost nothing, since a link that is so far behind has no fresh frames to lose. False failovers did not freeze viewers either.
What they cost is the backbone, as viewers drift away from their cameras.

So the length is set by a relay that reads reports late, where video does flow. With 30 viewers and 8 s of `slow_feedback`, and on
the small stampede of [placement.md](placement.md) (seed 1):

| slack | viewers lapsed at 300 ms of lag | at 500 ms | fault to keyframe, median | p99 |
|---|---|---|---|---|
| 200 ms | 30 | 30 | 0.75 s | 1.21 s |
| 400 ms | 0 | 30 | 0.93 s | 1.25 s |
| **600 ms** | 0 | 0 | 1.15 s | 1.25 s |
| 900 ms | 0 | 0 | 1.36 s | 1.47 s |

600 ms rides out half a second of lag, and leaves p99 well inside 1.5 s. A relay that is further behind than that loses its viewers
to their standbys, after a freeze.

## A relay says when it has stopped

If only the viewer's reports are cut, video flows for one lease, and the viewer would then wait another from the last packet. That
would nearly double the failover. So a relay announces a lapse, and from then on only the echo of a later stamp renews the
lease. A viewer that hears the announcement and does not echo it may move at once.

## Considered, and not done

A refused TCP connection would show a killed relay sooner than any lease. But it shows only that nothing listens for HTTP, as when a
firewall rejects or a proxy has lost its backend. It is no proof that video has stopped.
