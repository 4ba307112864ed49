# Relays talk directly

## The problem

Relays told each other everything through NATS. When it went, each took itself for alone, though all could still reach each other, and fell back on guesses.
The seven open scenarios that take NATS away broke a promise in 51 runs of 70, against 8 of 70 with the messages still delivered.
`site-grows-without-nats` was pinned on twenty seeds and expected to fail on sixty others.

## What was built

`cluster/mesh` is a `session.Bus` that wraps the broker's. Nothing that publishes or subscribes had to change. It has no I/O, so the simulator runs it.

| Choice | Taken | The other way, which was reasoned about and not built |
|---|---|---|
| What NATS carries | A copy of everything. A stamp lets the receiver take the first, and drop what was overtaken | Only discovery, or only while some session is down. Then a failure must be noticed first, which takes 2 to 3 s, and a tally expires in about that. Two relays with NATS and no UDP between them also need it for publishers that share a name. The price is that each message is received twice |
| The stamp | A first member of the JSON object | An envelope, which the last version could not have read |
| The session | One of its own for each pair, dialled by either | The neighbours' sessions. They ping five times a second, in both directions, and cost 11% of a core with 58 peers |
| Loss | A small ordered stream: 16 segments, cumulative acknowledgements | Bare datagrams. A roster is several, and subscriptions must arrive, so each would have needed its own repair. Pion's SCTP has its own goroutines and clock |
| Stale messages | A segment unacknowledged for 2 s ends the session. That is also the only rule for liveness, and covers a cut of one way | |
| Who wants a subject | Each relay tells each peer, as 64-bit hashes, gathered for 4 ms a peer | Flooding. Every viewer at an address of its own has a subject, so 18,000 tallies would go to all |
| Loops | A tally goes to the process's other loops, which each forward it within their plane | A session from every loop to every loop |

Two relays that get a viewer of one address in the same instant each publish before they know that the other subscribes. So a subject's last message
is sent again to a peer whose subscription crossed it.

`Mesh.Forward` and `SetPeers` leave room for regions: a relay need not dial all, and a message that two relays forward is taken once.

## What it gains

`site-grows-without-nats` held every promise on 500 fresh seeds, 7001 to 7500, once the second cause below was mended.

| The seven scenarios, seeds 1 to 10: runs that break | Before | Now |
|---|--:|--:|
| Without NATS | 51 | 9 |
| With it | 8 | 7 |
| Twins, with every relay cut off | 58 | 57 |

The two more without NATS are freezes in `site-grows-after-a-failover`, 50 s into the outage, which the checker charges to it.
The twin of `last-seats` is worse on its own seed, with 115 violations for 92. Over six seeds it had 92 to 115 before.

Three real relays, with TLS, tokens, two loops each and no `--peers`, lost their only NATS to `kill -9`. A camera that began afterwards was in every list, and the lists were complete.
Each relay was then killed and restarted in turn, knowing nobody. Five seconds after it was ready it had both peers and all cameras. No second of any of three viewers had under 17 frames of 30.

## What it costs

The first 55 s of `harrowgate.yaml`, for each of its 60 relays:

| | Direct sessions | Datagrams a second | Video |
|---|--:|--:|--:|
| All start at once | 70 kB/s | 354 | |
| 16,000 viewers join | 198 to 207 kB/s | 594 to 658 | 18 to 70 MB/s |
| Settled | 150 kB/s | 344 | 105 MB/s |

The mesh's own code took about 1% of the relays' CPU in that run, which has no encryption or system calls.
Sixty real idle relays on six shared cores, for each, in one run:

| | Before | Before, no NATS | Now | Now, no NATS |
|---|--:|--:|--:|--:|
| Of a core | 6.4% | 10.1% | 7.8% | 7.3% |
| Memory | 37 MB | 42 MB | 47 MB | 45 MB |
| All traffic | 25 kB/s | 57 kB/s | 52 kB/s | 32 kB/s |

## A wrong guess: that this alone would mend the growing site

With direct sessions `site-grows-without-nats` still broke on 3 seeds of 132. The rest of the bug had nothing to do with NATS.
A member's score for sharing fell by one at each ramp that showed room for all, and rose at each conclusive one. A stated capacity cuts ramps short, so none is
conclusive, and after 40 s everybody had left the pool. Their video then passed for other traffic, and newcomers learnt 20 Mbps for a link of 28.
Bringing them back when a ramp found no room, as cut-off relays did, did not help. Now they do not leave, and that rule is gone.

## What the twins found

Each scenario that takes NATS away has a twin, in which every relay is also cut off from the others. Two old bugs showed, each mended in a line:

| | Cause | Before | After |
|---|---|---|---|
| A relay dies while all are cut off | A publisher dropped every standby that said it was cut off, not seeing that its own relay was too. It ended on another relay than its viewers | late on 8 seeds of 12, and 98 viewers in `relay-faults` | 1 of 40, and none |
| It restarts | For 2 s it said that it was not cut off, so cameras fled to it. The first fix made this worse, since they now kept a line there: 10 to 12 freezes in `site-guessed-allowance`, for 0 to 8 | 5 seeds of 6 break | none |

## What could not be deleted

The hope was some 2,000 lines. A crowd on relays that are cut off is just where one without NATS used to be, and its twins pass by the same rules, so those stay.

The rules for a peer that answers and is not heard (`relay/astray.go`, the sweeps of `cascade.go`, `server/canvass.go`) now matter only until a session opens, for a relay in `--peers` that
has no cluster settings, and during an upgrade. Passing tests hold them, and they are what carries an upgrade over an external NATS, whose older messages are unsigned:

| Three real relays, upgraded one at a time from `b42cf987` | |
|---|---|
| Embedded NATS | No second under 27 frames; every list whole |
| External NATS, all in `--peers` | The same |
| External NATS, no `--peers` | New relays do not hear old ones. The last drain took 20 s, and viewers lost half a second |
