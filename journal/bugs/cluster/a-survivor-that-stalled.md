# A survivor that stalled

## The problem

After [a zone was lost at half load](../../decisions/cluster/a-zone-lost-at-peak.md#with-the-savings-of-a-busy-relay), about one run in six froze dozens of bystanders, often 10 to 15 s after the fault. No kill passed at 72%.

We had each relay write a line every 100 ms: its CPU, its lateness, its packets by kind and cause, its collections and its page faults. Each cause below stood out in those lines.

## The causes

| Cause | How it showed | What we do |
|---|---|---|
| **The loop did the collector's marking.** Go starts a collection with a twentieth of the room left, or with none if the room has just shrunk. Whoever allocates must then mark | Every stall of over 40 ms in the four runs that we read came with a collection: at the failover, or 12 to 15 s later, when the standbys' garbage had filled the room. `gctrace` gave 47 ms of assists in a collection of 65. One turn took 257 ms | A busy relay keeps Go's limit 64 MiB away, and starts collections itself. It waits a second first, so a failover's burst starts none. Assists are then zero, and a collection makes the loop 20 to 140 ms late |
| **A loop that was catching up dropped its own packets.** A turn sent 1,000 packets by one reading of the clock. On a slow core that takes over 30 ms, after which a packet is stale | Nearly every wave began with about 200 packets sent again, on links that lose none | A busy relay reads the clock again after every 128 packets |
| **Huge pages were mended while the heap grew** | A survivor lost 50 ms of CPU, with no collection and no steal, at the mender's tick. A fresh huge page takes up to 50 ms on this virtual machine. That link is inferred, not traced | The mender waits until the heap has stopped growing |
| **Cameras left a relay that was only late** | At 330 ms of lateness a survivor went from 26 cameras to 5. Its peer then had 50, and collapsed too | A crowded relay's cameras wait 180 ms longer, as its viewers already did |
| **Parity for the relay's own lateness,** on paths that do lose packets | In the simulator a late relay's parity rose to a fifth of its packets | A saturated relay leaves its reports' wait out of that reckoning |
| **Viewers who waited were resumed slowly** | 58 of a failover's newcomers waited for 3 s, while the loop was not late at all | All layers go at once while anybody waits. Resuming is twice as fast until that has once proved too fast |
| **Handshakes had their least share beside a loop that was never late** | On 7 to 10 of 16 seeds, some join to relays that were 75% busy took over 2 s | They get 15% beside such a loop, and not 10%. That left none of 16 |
| **A policed relay passed for a crowd's link** | 125 of its 133 viewers counted as one network. It found its fault after 15 s, or after 3 s if eight others happened to be left | If such viewers watch eight cameras or more, they count once for each camera |
| **A starved relay blamed its cameras** for keyframes that it had read late | Ten viewers of 330 stayed low until 18 s after the CPU was back | It forgets those readings when it begins to give layers back. All are back within 10 s |

## What each gains

In the simulator, which has no collector and no huge pages. Every relay keeps a share of its CPU from 14 s, and a zone is killed at 22 s.
Each entry is the viewer-seconds without a picture from then to 40 s, on seeds 1 and 6. The failover itself costs about 130.

| | 55% | 48% | 40% |
|---|--:|--:|--:|
| before | 189, 184 | 288, 439 | 1,420, 584 |
| only cameras that wait | 194, 140 | 288, 395 | 835, 591 |
| only resuming twice as fast | 175, 169 | 301, 384 | 1,437, 577 |
| both | 179, 139 | 288, 376 | 847, 634 |
| both, and turns in pieces | 133, 138 | 225, 181 | 493, 523 |

At 45%, where the relays are 91 to 97% busy before the kill, 269 to 293 of 330 viewers had a picture in the third second with cameras that wait and pieces, on four seeds.
Faster resuming made that 281 to 292, and dropping all layers at once 298 to 317.

Without the parity, a full relay with 3% loss that lost a third of its CPU had 120 to 130 of its 130 pictures in the second second, on ten runs. With it, that was 50 to 121.

## Real runs

Five rigs at a time, on an otherwise idle virtual machine, alternating with the old build on the same fresh seeds.
Each entry is **the load, then the bystanders who froze, the viewers frozen after 3 s, those off their layer after 10 s, and the clients with no standby at 15 s.** A run that failed is bold, and one in brackets was not judged. No frame was wrong or late.

The first set had the changes to collections, turns and cameras, and dropped all layers at once. It still counted viewers whose camera was lost as bystanders. That machine had no firewall program for a cut.

| setting, fault | build | the host took | runs |
|---|---|---|---|
| 50%, kill | `be7a0fa3` | 1.0 to 1.9% | **44%: 3, 0, 0, 0**; **45%: 4, 0, 0, 0**; 46%: 0, 0, 0, 0; **45%: 14, 0, 0, 0**; **44%: 2, 6, 6, 0** |
| | new | 0.3 to 0.7% | 44%: 0, 0, 0, 0; **47%: 4, 0, 0, 0**; 44%: 0, 0, 0, 0; 42%: 0, 0, 0, 0; 48%: 0, 0, 0, 0 |
| 50%, pause | `be7a0fa3` | 0.6 to 1.9% | **47%: 8, 9, 22, 0**; **48%: 201, 330, 330, 367**; **46%: 18, 26, 52, 0**; **43%: 31, 39, 114, 2**; **44%: 19, 44, 72, 0** |
| | new | 0.5 to 1.3% | 41%: 1, 0, 0, 0; **41%: 8, 0, 0, 0**; 43%: 0, 0, 0, 0; (39%: 0, 0, 0, 0); 47%: 0, 0, 0, 0 |
| 60%, kill | collections only | 0.6 to 1.0% | **58%: 91, 137, 69, 48**; **53%: 87, 126, 156, 9**; **52%: 132, 82, 99, 30**; **52%: 128, 150, 131, 40**; **55%: 51, 0, 53, 0** |
| | new | 0.3 to 0.5% | **57%: 11, 11, 15, 0**; **55%: 3, 0, 0, 0**; **54%: 1, 0, 10, 0**; **55%: 0, 0, 0, 10**; **54%: 10, 14, 3, 0** |
| 60%, pause | collections only | 0.1 to 0.5% | **58%: 7, 7, 99, 33**; **57%: 0, 0, 4, 0**; 52%: 0, 0, 0, 0; **57%: 152, 175, 174, 20**; **57%: 112, 112, 183, 0** |
| | new | 0.8 to 1.9% | **60%: 27, 1, 68, 35**; 60%: 0, 0, 0, 0; **60%: 0, 0, 3, 0**; **56%: 1, 0, 28, 25**; **61%: 2, 0, 53, 0** |
| 72%, kill | new | 0.4 to 1.1% | **66%: 8, 4, 70, 50**; **66%: 76, 0, 90, 65**; **72%: 149, 203, 175, 126**; 74%: 2, 0, 0, 0; **73%: 4, 9, 63, 6** |
| 72%, pause | new | 0.1 to 0.2% | **65%: 135, 69, 99, 81**; **72%: 30, 3, 90, 0**; **69%: 91, 71, 99, 136**; **66%: 139, 56, 102, 52**; **67%: 42, 2, 46, 33** |

The second set had every change, and the new count of bystanders for both builds.

| setting, fault | build | the host took | runs |
|---|---|---|---|
| 50%, kill | `be7a0fa3` | 7 to 15% | none was judged; 151 to 325 froze in each |
| | new | 0.7 to 1.9% | five of 0, 0, 0, 0, at 43 to 47% |
| 50%, pause | `be7a0fa3` | 0.1% at most | four of 0, 0, 0, 0, at 43 to 47%; **50%: 0, 0, 0, 1** |
| | new | 0.1% at most | four of 0, 0, 0, 0, at 43 to 45%; **40%: 0, 0, 20, 0** |
| 50%, cut | `be7a0fa3` | none | four of 0, 0, 0, 0, at 42 to 45%; **43%: 0, 2, 0, 0** |
| | new | none | three of 0, 0, 0, 0, at 44 to 51%; **43%: 35, 39, 33, 0**; **47%: 4, 5, 0, 0** |
| 60%, kill | new | 1.8 to 5.9% | (50%: 180, 294, 218, 29); **53%: 7, 18, 10, 4**; **55%: 167, 263, 196, 144**; **53%: 110, 179, 130, 32**; **50%: 27, 44, 5, 0** |
| 60%, pause | new | 0.3 to 0.6% | five of 0, 0, 0, 0, at 55 to 59% |
| 60%, cut | new | none | 52%: 0, 0, 0, 0; (45%: 53, 89, 15, 0); **54%: 89, 0, 10, 0**; (50%: 0, 1, 10, 0); **56%: 100, 0, 0, 0** |

**The gain shows where the host takes 1 or 2%. Where it took nothing, these runs show none:** the old build passed eight of ten, and the new one seven, with larger failures. Those three failures are not traced, since that machine kept no lines.
On the machine that did, the last six runs at half load all passed, two of each fault.

The grey faults ran there too, at half load, on two seeds. Each figure is the seconds until everybody had a good picture for good. The target is 15.

| 10% loss | 20% loss | policed | shaped | flapping | 60% of its CPU lost |
|---|---|---|---|---|---|
| 9.6, (16.1) | **over 25, 15.3** | 7.2, 8.4 | 8.9, (9.0) | **23.2**, 9.1 | 9.0, **24.0** |

The policed relay had taken over 25 s in two runs of three before its fix. In the runs of 23.2 and 24.0 s, one to three viewers froze again late, when a peer's collection made it 95 to 140 ms late.

## What is left

**A collection still competes with the loop as an equal,** since Go's idle mark workers take every processor that is free. Short of lowering the priority of all threads but the loops, we know no way to slow them.
That is the likeliest cause of the remaining failures. A fresh huge page is the other.

## What failed, and wrong guesses

- **We guessed at suspension, quiet viewers and whole frames.** None had a part. The savings did matter in one way: the rig gives a cheaper relay a slower core, on which a collection takes longer.
- **Shorter turns, with reading in between.** Reading then starved the sending, and the loop no longer saw that it was late: under half of the viewers had a picture for most of a run. The pieces of one turn must follow each other.
- **Turns sized to 30 ms by the measured cost of a packet** gained little, and on real processes still dropped packets. Other threads take the core in mid-turn.
- **Lowering layers gently from 50% of stalled time** gained only at 40%, and next to nothing once turns were in pieces. It would also lower a loop that is a little late for good, which costs no frame.
- **Resuming a camera's viewers together,** and **forgetting old lateness sooner,** each changed the losses by under 8%, and were not kept.
- **Lower priority for the collector's threads** was not built, for the reasons that we had before.

## The rig's bystanders

With those causes gone, some runs still failed, with four to eight bystanders frozen for about 300 ms at the fault. Each was watching, from a survivor, a camera on the lost relay.
The camera must fail over first, so no relay could avoid that. The checker of scenarios has never called such a viewer a bystander. For the second set of runs above, the rig counted them apart, and failed only if one froze after the first second.
An independent reading found that looser than the target, which counts every viewer who was not on the lost relay. So the rig counts them as bystanders again, keeps the limit of one second, and prints how many of the frozen they are.

## What it costs

- A crowded relay's cameras fail over 180 ms later when it does die.
- A busy relay holds a second's more garbage, and in a storm up to 16 MiB more.
- Viewers on lossy paths get no extra parity while their relay is saturated and late.
- While one viewer waits for a loop, all others on it are on the base layer at once, and not 0.4 s later.
