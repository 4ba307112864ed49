# Shared work beside the loops

**The problem.** Any work on what a relay's loops share was a `Control`, which [held all of them](loops-behind-one-port.md). On real machines they were held for a fifth to a half of the time, and a thread that lost its core in a Control stopped everybody's video.
The aims were loops held for under 1% of the time among 160 relays, a stopped loop that freezes only its own viewers, `make test-collapse FLAGS="--steal 0.55 --churn 4"` in five runs of five, and 10 ms of added delay at p99 with 3,400 viewers on eight cores.

**The outcome.** The first two were reached, with the exceptions under "What stands in the way". **The collapse's test passed in four of the last five runs,** and in eight of nine with the last changes. **The delay is missed too:** it fell from 15 to 18 ms to 11 to 14.5.

## What held the loops

This is `lab/robbery` at `cb79b052` with no robbery: 159 relays, six loops, and 380 viewers on each real relay. A timer ran round each call in Control, for 10 s at the peak.

| Work | Calls a second | Share of all time |
|---|--:|--:|
| Cameras' reviews | 1,620 | 3.3% |
| Datagrams of the mesh: beats, tallies and acknowledgements | 590 | 1.6% |
| What the relay says to its peers | 270 | 0.3% |
| The server's questions, such as the sample for metrics | 4.5 | 0.3% |
| Each loop's report of its load | 60 | 0.2% |
| Groups | 60 | 0.2% |
| Neighbours and guarantors | 500 | 0.2% |
| Health, and the watch for a cut | 31 | 0.1% |
| Rebalancing | 1 | 0.1% |
| **All, in 500 Controls a second** | | **6.8%** |

No single kind would have brought that under 1%. Nearly none of it touches another loop: it was held only so that video could read shared state without a lock.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Take the mesh and the neighbours out, and leave the rest | Reviews, which are half, would still hold all loops |
| One goroutine for all shared work, with messages to the loops | A review reads its camera's sources, pulls and viewers, which video writes with each packet. Each would need a message and a stale copy |
| Reviews that run apart, and only read shared state | The mesh could then write only while all loops were held |
| **One lock on the shared state, and a scope for each piece of work** | |

A Control now takes that lock and its own loop's. A loop that finds the lock taken tries again in its next turn.

- **Video reads only what is published:** a neighbour's last answer, peers' zones and distances, and three facts about the relay. Each loop has its own maps of sessions and outlets.
- **Work names the other loops that it touches.** A viewer's events name its own loop and its camera's, and a review names the loops that have its viewers. If one of those has stopped, that work waits and the rest goes past it.
- **A task with no scope holds all loops,** and so does the server's `ask`. New code is then slow but safe, unless it is in video's path, a review or an admission.
- **An offer is judged on the loop that will carry it.** The first loop only chooses that one.
- **Tallies are posted to the loops,** which take them apart.

With one loop nothing changed: `make same LARGEST=1500` found 165 reports the same, and none different. The simulator runs the same code, and there too a loop that waits for a core cannot be held.
`Relay` is one loop. Its 88 methods that use nothing of a loop moved to `machine`, which leaves it 189, from 254. That is a sorting, and removed no code: `Relay` still embeds `machine`.

## What each change gained

The rig's host was shared with other work, so its costs vary by a fifth. The last three rows also have other changes of those hours, to reviews, sweeps and probes.

| Build | Held, with no robbery | At 55%, with churn: dark viewers | Held | Peers' Pings at p99 |
|---|--:|--:|--:|--:|
| `e0295162` | 11 to 13% | 100%, 93%, 93% | 34 to 36% | |
| `cb79b052`, with the first fixes for the collapse | 6.1% | 0, 1.7%; two of six earlier runs had failed | 14 to 15% | |
| Scopes | **0.08%** | | | |
| With pulls' Need and Supply taken apart | | 0.9%, **2.8%** | 0.3% | 180, 200 ms |
| With no wait for the lock, and a reader for each stuck loop | 0.12% | 0.1%, 0, 0, 0 | 0.1 to 0.2% | 78 to 102 ms |
| `f67ba221`, with the fix below | | 0, 0, 0.4%, 0.8%, **4.0%** | 0.2 to 0.4% | 79 to 181 ms |

The rig has few pulls, so it cannot show what their messages gain. On real machines they were 1.7% of a relay's CPU, all of it held. With the first two changes, 39 real relays whose hosts took 16% were held for 0.5% of the time.

**The port's readers.** After scopes, a profile of blocking at 55% showed that loops slept for 6.5 s in 80 s. Of that, 3.7 s was on the one spare reader of the port, when a second loop had stopped while it read. Each loop may now have a reader.

**A bug that this made.** While a stopped loop kept Control, the first loop went on with video but sent no Pings, and did not know that it had been held up. After 0.2 s its relay took itself for cut off, which sends cameras away.
A review found it. A late Control now counts as a stall does there, and `TestARelayWhoseSharedWorkStandsStillIsNotCutOff` fails without that. The stops below were made before that fix.

### One loop stopped for 0.5 s

A patched relay slept in a review, on one of its seven or eight loops. The clients counted gaps of over 0.3 s.

| | Viewers on that loop | On the relay | Who froze |
|---|--:|--:|--:|
| `e0295162` | 66 | 387 | **377** |
| Now, three stops | 68, 45, 59 | 385, 331, 299 | **60 to 64, 33, 34** |

The counts fit the stopped loop's viewers, but the rig does not know which viewer is on which loop. `TestALoopThatStopsInSharedWorkFreezesOnlyItsOwnViewers` does, and fails at `cb79b052`.
In the second run 333 viewers also had such a gap once, 5 s before the first stop, on a host with a load of 57. We did not trace it.

### Eight cores

This is [the bench of 3,450 viewers](../../../docs/performance.md#more-than-a-relays-share), in alternating runs on a quiet host.

| | `e0295162` | `1684c342` |
|---|---|---|
| Added delay at p99, ms | 18.1, 15.5, 18.1 | **11.1, 11.5, 14.5** |
| The same with pacing | 28.3, 28.4, 33.2 | 16.7, 15.0, 22.0 |
| Viewers for each core | 637, 633, 655 | 683, 671, 679 |
| Loops held, of about 62 s | 4.0, 3.7, 3.6 s | 0.01, 0.03, 0.03 s |

The host withheld time from the first run of `e0295162`, which let in 3,417 and broke a promise.

## How it was checked for races

A wrong read of a map ends the process, and the simulator runs on one goroutine. So [a patch](shared-work-beside-the-loops.diff) gave each simulated loop a goroutine, hid the handovers from the race detector, and showed it only the locks that the real shell takes.
It gave every scenario three loops. Three passes ran the first 12 to 15 s of 65, 83 and 100 of the simulator's tests, and found no race between two loops. Races with the simulator's own goroutine are the patch's, and were left out.
Its tests are built with `-race -gcflags=github.com/steadycast/steadycast/lab/sim=-race=false`. It is slow, so many tests did not reach their faults. Real relays with eight loops and the race detector, robbed of 15%, showed none either.
Reading the code found one older race: a seat that was held for a viewer was given up outside Control.

## What was tried, and not kept

In each of two runs at 30%, one of the two real relays had the change and the other did not. They swapped for the second.

| | CPU in 55 s, with it | Without | Why it is not shipped |
|---|--:|--:|---|
| Three times as many cameras on a loop, so two loops for six | 37.2, 38.1 s | 49.5, 48.5 s | A session stays on its loop. On real machines a viewer costs several times as much, and fewer loops would be full. `--loops` does the same where it suits |
| Turns of 2 ms on loops that are not busy | 44.3, 43.3 s | 46.7, 46.6 s | Pacers make up for such a wait only on a busy relay. The loops of a loaded one turn so already |

**A wrong guess:** that a robbed relay collects garbage several times a second. It does so every 2 to 5 s, since a relay that seems busy takes more room.

## What stands in the way

- **The run that failed** had up to 17% of its viewers dark for 12 s, as the last ones joined. The relays had taken both layers, and each refused up to 52 offers a second. The rig's own host was overloaded during the last three runs, with a load of 278 at their end, and its clients stalled for up to 162 ms. We did not run it again on a quiet one.
- **Go stops the world twice in each collection,** and waits for any thread that has lost its core. At 55% each stop took 26 to 87 ms, and at 30% they added up to 1.5% of the time while viewers joined. Only less garbage would help.
- **The last 0.1% is still held.** It is rebalancing, once a second, and the work on cameras whose viewers are on several loops. A loop that stops just then freezes those that it holds. On real machines, thin links and evacuations add to it.
- **A loop that stops in Control stops all shared work,** though no video. Offers, failovers and beats wait for it. At 55% the lock is taken for 13 to 28% of the time, for 6% with no robbery.
- **A loop that stops while it reads the port** keeps one batch of other loops' datagrams, or for a moment the lock of an inbox. Loops slept on inboxes for 2 s in 80 s at 55%. A socket for each loop would need the kernel to know each session's loop.
- **One wait is left by choice.** A full relay may give one viewer's reserved or borrowed seat to another. It then waits for the first viewer's loop, since the alternative is to refuse a failover.
- **The delay's last 1 to 4 ms.** Shared work no longer adds to it. [The other sources](eight-cores.md#what-made-frames-late) are collections and the common ramp, and we did not measure them again.
