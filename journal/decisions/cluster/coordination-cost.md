# What coordination costs a relay, as the fleet grows

**The problem.** Ten times the fleet should need only more relays. Every relay hears all of the `presence` subject, and its beats
were already spaced so that each hears at most 64 a second. The test for that looked only at a quiet fleet.

`go test ./internal/cluster/presence -run x -bench Fleet -benchtime 1x -timeout 1h` counts what one relay hears, with 50 cameras on each.
(600 relays take ten minutes and 9 GiB.) "Busy" is every relay swapping a camera every 2 s, far more than drones do.

| messages, and kB | 6 relays | 60 | 600 |
|---|---|---|---|
| a second, quiet | 5; 2.4 | 59; 29 | 60; 30 |
| a second, busy: before | 8; 4.7 | 92; 63 | 536; 525 |
| now | 10; 7.6 | 111; 104 | 134; 217 |
| the second in which another relay restarts: before | 20; 24 | 236; 346 | 1,798; 3,570 |
| now | 8; 1.1 | 62; 8.2 | 4; 0.6 |
| its own restart, once | 20; 29 | 236; 351 | 1,797; 3,575 |

The restart rows include whatever beats fell in that second, which at 600 was none. In a real cluster of 60 processes, each relay's
`steadycast_bus_messages_total` rose by 59 a second.

Two things grew, and the first with the square of the fleet, since restarts also come more often in a larger one.

- **A roll call was answered to everybody.** Each restart had every relay send its roster to every other, three times over. Now the
  answers go to a subject of the caller's own.
- **News went out at once**, however much of it there was. Now the fleet has a budget of 64 messages of news a second, after a burst of
  512. All hear all of it, so each keeps the account alone, and no relay hands out turns. News that is over the budget rides on the
  relay's next beat. That is safe, because no failover waits for the bus.

A small fleet that is busy hears a little more than it did: a claim used to be repeated by bringing the next beat forward, which is
how beats escaped their budget.

## What still grows

Every relay knows where every camera is. So its directory, and the three copies of it that it is sent when it starts, are as large as
the fleet: 3.6 MB on the wire at 30,000 cameras, before it has any viewer. Beyond 64 relays a beat is also slower, 9 s at 600, and so
is the belief that a relay has gone. Clients do not wait for that, but for some 25 s newcomers may be sent to a dead one first.

We weighed keeping each claim only on the first few relays of its camera's order. Nothing would grow then. But a client that came to
any other relay would need one more redirect, listing cameras would mean asking every relay, and each change of membership would move
claims about. That is a poor trade until the directory is tens of megabytes. It was not built.

Embedded NATS servers connect each to each, so they do cost more as there are more of them. With 60 relays and 300 viewers, a relay
averaged 5.5% of a core, 46 MiB and 183 goroutines with its own server, and 3.9%, 28 MiB and 54 with three servers apart.
