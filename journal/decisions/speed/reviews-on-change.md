# A relay's work for a camera, in a fleet of any size

**The problem.** Each camera is reviewed ten times a second, and a review chose the camera's route by looking at every relay.
At `e0295162` a relay's shared work among 160 relays was 2.4 times that among 20. By `cb79b052`, a fleet of over 64 kept each route for a quarter of a beat.
But any relay that came or went had every camera look again, and the more relays there are, the more often one does.
The profile of 159 real relays at `cb79b052` showed the rest: routes took 2.2% of the CPU, beats 1.4%, pulls' JSON 0.9%, and the file of members 0.9 to 2.5%.

## What was changed, and what each change gains

Counts are from the tests named. Times are from `go test -bench 'SharedWork|SaveTwice'` of `relay` and `memberfile`, on a busy host.

| Change | Measure | Before | After |
|---|---|--:|--:|
| A route is kept until something has changed (`routememo.go`, `cluster/outlook.go`) | Relays that a camera looks at in a second while loads drift, among 20; 160 | 200; 229 | 0; 0 |
| Changes in relays that the route does not name are paced | The same while every beat brings a change, among 20; 160; 600 | 200; 1,600; 6,000 | 200; at most 240 in both |
| Only peers in doubt are asked after (`cluster/doubtful.go`) | Finding those out of reach, among 20; 160; 600 | 1.4; 9.9; 43 us | 0.02 us in all |
| A viewer whose camera's relay has room is sent there with no ranking | A redirect, among 20; 160; 600 | 13; 101; 556 us | 1 us in all |
| | Its garbage among 160 | 103 kB | 0.3 kB |
| A large fleet repeats a changed claim, and not the roster | What a relay of 70 hears beyond its beats, while each relay changes one of 30 claims every 4 s | 23 kB/s | 6 kB/s |
| The file of members is given only the news, and keeps each camera encoded | Two saves among 10,000 cameras, with the disk's time | 72 ms, 18 MB | 10 to 20 ms, 0.13 MB |
| | Copying the cameras' names, under the lock | 0.4% of a core | under 0.1% |
| A tally is found and checked without copying others | Tallies among 160 | 0.8 to 1.2% of a core | 0.4 to 0.6% |

Four more were not timed alone. Refuges are planned once a second for all cameras, where each camera sorted the fleet. A camera that ends has no peer's claims searched unless another claims it.
A pull's Need and Supply are parsed only when they differ from the last. `Probe` and `Poll` use the list of peers in doubt.

### Keeping a route

Loads change with every beat, so a route cannot be kept until they do. But it depends on few things about a relay: whether that is open, short of CPU or has a seat, and the sign of its room.
The peers count changes of that *grade* as beats come. The one sum that a route depends on, of the standbys' room, follows from the grades unless some room is under zero. Only then does every change of room count.
A peer that falls silent sends no beat to say so. The count therefore carries the time until which it is sure, and `Poll` looks at all peers shortly before that, which is about once a beat.

A change in the camera, or in one of the six relays that its route and sources name, is acted on in the next review. So a standby that fills up or is cut off is now replaced at once in a large fleet too, where it waited up to 0.6 s.
Any other change can only offer a better route. A camera earns a look at one relay every 5 ms for those, and saves for up to 4 s. Among 20 relays that is a look in every review, and among 160 one in 0.8 s.
There is no threshold of size in it. `TestAKeptRouteIsTheOneThatWouldBeChosenAfresh` compares kept routes with fresh ones.

`make same` with `LARGEST=12000` found 222 reports the same and none different, for all but the claims, the pulls' messages, `Probe` and `Poll`. With those, the usual 176 are the same.
The plan of refuges is not the same to the packet: it is made from the loads of one instant, and no longer at each camera's next review. A refuge that closes leaves its cameras to the hash until the next second.

That changes the packets of `world-small`. On its own seed, in one run each:

| | Failovers: median, 99%, slowest | Worst 1% | `failover` | `right_layer` | `base_flows`, and by the stricter reading | `steady` |
|---|---|--:|--:|--:|--:|--:|
| `cb79b052` | 1.47, 2.40, 3.52 s | 94.3% | 4 | 5 | 4, 14 | 0 |
| After | 1.37, 2.35, 3.47 s | 95.3% | 4 | 9 | 5, 23 | **1** |

The break of `steady` is a WebSocket behind a policer of 1.4 Mbps, which changed layer a fifth time 11 s after its region was lost. It was not traced, and is not among the scenario's known misses, so that run fails them.
At `c6df9b05`, after other changes had redrawn its luck, `steady` held, and the rest broke 3, 5 and 8 times, within their allowances. That does not mend the cause.

## On the rig

`lab/robbery` with `-steal 0 -join-over 8s -duration 42s`, two real relays on four cores of a busy host, in alternating runs. Each figure is one run, in percent of one core, from a profile of 22 s.
"After" has the changes above but for `Probe` and `Poll`. It is from before shared work stopped holding all loops.

| | Relays | Shared work | Of that, reviews | Of those, routes | Loops held, by the clock |
|---|--:|---|---|---|---|
| `cb79b052` | 20 | 3.6, 6.1, 4.8 | 2.7, 4.9, 3.5 | 2.1, 3.5, 2.3 | 5.2, 5.6, 5.2 |
| | 160 | 7.1, 6.4, 7.1 | 4.0, 2.9, 3.1 | 2.9, 1.9, 2.2 | 6.5, 6.7, 9.8 |
| | 160, and four a second leave or return | 4.6, 7.6, 7.9 | 2.6, 4.0, 4.0 | 1.9, 3.2, 3.0 | 6.9, 7.8, 7.8 |
| After | 20 | 3.6, 3.0, 2.4 | 2.3, 1.1, 1.2 | 0.5, 0.2, 0.3 | 2.8, 3.5, 4.5 |
| | 160 | 4.7, 3.1, 3.3 | 1.8, 1.0, 0.8 | 0.2, 0.3, 0.3 | 5.7, 3.9, 4.6 |
| | 160, and four a second leave or return | 7.1, 5.7, 6.1 | 3.7, 3.1, 3.2 | 2.5, 2.3, 2.2 | 6.5, 7.1, 7.4 |
| With all, and with the machine's own lock | 20 | 2.2, 3.3, 2.9 | 1.0, 1.4, 1.2 | 0.4, 0.6, 0.2 | 0.08, 0.07, 0.08 |
| | 160 | 4.2, 3.3, 4.4 | 2.0, 1.3, 1.4 | 0.9, 0.5, 0.4 | 0.11, 0.14, 0.09 |

**The target of 1.2 times is not met.** Shared work among 160 relays has fallen by over two fifths, but that among 20 by nearly as much. The ratio of the CPU was 1.4 at `cb79b052`, and is 1.2 and 1.4 in these two sets.
By the clock, the last set has the lock for 4.4 to 5.0% of the time among 160, and 3.0 to 3.2% among 20, which is 1.5 times.

## What failed, and wrong guesses

- **We expected pacing to gain much in a fleet whose relays come and go. On the rig it gains a seventh of the routes' time.** The mocks leave and return at the same two instants each second, so the old code looked only about twice a second, and the new looks 1.25 times.
  A look takes about 130 us there, since no mock has room and every search goes to the end. The pacing bounds the cost, and gains only where changes are more frequent than that.
- **Reviewing on the camera's own loop, with no lock,** was designed and not built. A review reads a dozen things of the cluster. Once shared work held only the loops that it touches, a review held no other anyway.
- **Skipping whole reviews** was not built. A review also sends each pull its Supply and Need, and notes when conditions last held, so a test for "nothing has changed" would be a second copy of its rules. It now takes about 1.3 us with warm caches, and 8 to 10 us on the rig.
- **One look a beat** would cut a restless fleet's cost to a third again. It would change small fleets' routes, or need a threshold, and a route would learn of new room 2 s later. It was not tried.

## What stands in the way

1. **Tallies go from every loop to every relay of the region:** 50 a second among 20 relays, and 470 among 160. Each is parsed under the lock. They would have to be added up by relay, and then by zone, which changes the protocol.
2. **Beats** rise to 64 a second and then stay there, and the mesh has a session to each peer. With the tallies, those are the difference between 20 relays and 160, as far as profiles of 70 to 100 samples can tell.
3. **Two rules still depend on the fleet's size,** because dropping them would change every small fleet's packets. Over 64 relays, only a hot or moving camera claims a `Door`, and claims are repeated without the roster.
4. **Some answers still rank the whole fleet:** a viewer of a hot camera or from another region, a referral, a new camera, and a hot camera's door in each review. Each takes about 0.1 ms among 160.
5. **The file of members is still written whole,** 0.7 MB among 10,000 cameras, up to twice a second.

## A hot camera, when its region is lost

In [the one run of `harrowgate-world`](../cluster/the-world-in-virtual-time.md), 876 failovers of a crowd of 2,000 took over 3 s. That was before refuges were planned. Three smaller scenarios, with one thin layer, did not show it again.

| Scenario | Failovers | 99% | Slowest | Late in the crowd |
|---|--:|--:|--:|--:|
| The crowd of 2,000 alone, with the same relays and faults | 3,020 | 1.67 s | 2.60 s | 0 |
| A crowd of 400 among 3,600 viewers, on 18 relays that end four fifths full | 2,250 | 1.85 s | 1.88 s | 0 |
| A tenth of the viewers and seats of two regions, Zipf 1.2, seeds 1 and 2 | 3,000 | 2.23, 1.96 s | 5.61, 2.02 s | 0 |

The 5.61 s is one viewer outside the crowd, and the same at `cb79b052`. It was not traced. The plan may have mended the crowd, or the fault may need full layers or the full size. Only `make test-fleet` can tell.

## Quiet pulls

With 60,000 viewers on 159 relays, what was left of the darkness was on relays at their network's limit of packets. Each had 240 to 310 pulls with no video, and served as many.
There are three kinds: for a viewer's standby, to a far camera's next relay, and from that one to the camera's own. By the code, each sends this in a second, and a STUN check every 2.5 s. It sends no reports.

| | up | down |
|---|---|---|
| Before | 10 Needs, 2 Pings, up to 2 Wants | 10 Supplies, 2 Pongs, 1 Ladder |
| Quiet | 1 Need, and the same | 1 Supply, and the same |

A relay with 64 such pulls asks for quiet in their Needs, and the Supplies agree. An older relay neither asks nor agrees. Smaller clusters send what they did.

Four real relays in two regions, on loopback, had 300 thin cameras, 240 far viewers and 495 ready pulls. Each row is one run, counted over 10 s. No promise broke.

| | packets sent a second, by all |
|---|--:|
| Before | 47,900 |
| **Quiet** | **40,700** |
| The cameras' region at `e0295162` | 48,800 |
| The viewers' region at `e0295162` | 47,200 |

That is 15 fewer for each pull, both ways together, where the table above would give 18. The difference was not traced.

The hard part was to find a dead relay as soon as before. These are the slowest failovers when a camera's relay is killed, in virtual time, with 450 far viewers.

| | seed 1 | 2 | 3 |
|---|--:|--:|--:|
| Before | 836 ms | 800 | 834 |
| Only standbys' pulls are quiet, and the camera's new claim ends that. Viewers fled to standbys that did not know that they were dry | 1,070 | | |
| All kinds are quiet, but one pull from each relay stays loud and vouches for the rest | 854 | 859 | 860 |
| **And its word counts as 50 ms old,** as a pull's own last Supply is on average | 819 | 815 | 814 |

When the viewers' relay was killed the slowest took 528 ms, before and after.

**What it costs.** A relay that is pulled from takes a second longer to find a quiet puller dead. So does a puller whose one session fails while its relay lives.
Nothing is saved on a pull that is the only one from its relay. Pings, Wants and Ladders are now most of what is left.

**It is not in the product,** and [its diff](reviews-on-change-quiet-pulls.diff) is kept. A quarter of the target ran for 84 s on the same 62 VMs, once with it and once without, and a zone was killed:

| | Hosts took | A `us` relay's packets a second at 30 s: out, in | No picture | Failovers: p50, p99 | Bystanders who froze |
|---|--:|---|--:|---|--:|
| Without | 6.6% | 50,300; 35,900 | 3.3% | 0.52, 1.0 s | 16% |
| With | 8.2% | 51,300; 33,900 | 3.4% | 0.53, 14 s | 24% |

Later samples differed by up to a fifth, but so did the video that was flowing. So it showed no gain there, and the slow failovers, which may be the hosts', were not traced.
The simulations above had six relays, each with a hundred pulls or so from each supplier, and no relay that was late or short of packets.
