# Suspending viewers

## The problem

[A collapse](a-collapse-that-fed-itself.md) was only made rarer. Relays that had sent viewers away then read 94 to 100% busy for good, since a full loop's turns only grow longer, and so refused those viewers for good.
On real processes at 77 and 82% load, a kill left 120 to 280 of 330 viewers frozen in nearly every one of the next 25 s.

A trace of each second showed four causes:

| Cause | What we do |
|---|---|
| A refusal costs 1.1 ms, and a viewer with no session draws about one a second. Its video had cost 0.9 ms a second | The loop keeps the session and suspends the video, unless another relay has room |
| Admission went by a load that says nothing past 90% | Suspended viewers are resumed by the loop's lateness. One that has lost its relay is admitted when all relays are full, and waits with them |
| Viewers were sent away for the sake of standbys' handshakes, which gave way only at 100 ms of lateness. Layers go at 80 ms | A saturated loop's handshakes give way at 50 ms |
| Viewers take a late relay for a jam, and report less for 20 s. They all stopped doing so at once, which began a second collapse | They go on reporting less while their relay says that it is crowded |

## What each gains

The fleet of `zone-lost-at-peak.yaml`. At 14 s every relay keeps only a share of its CPU, and at 22 s a zone is killed.
Each entry is the mean number of pictures' worth of frames delivered from 25 to 50 s, of 330, on seeds 1 and 4. Each row adds to the last row above it that was kept.

| | 65% | 55% | 40% |
|---|--:|--:|--:|
| before | 330, 312 | 260, 271 | 199, 214 |
| suspend up to all viewers a second, and resume 4% a second (not kept) | 330, 326 | 275, 281 | 159, 122 |
| that, tolerating 110 ms of lateness (not kept) | 330, 330 | 306, 309 | 160, 126 |
| **suspend up to 30% a second, and resume up to 20%** | 330, 329 | 304, 309 | 181, 211 |
| **handshakes give way at 50 ms** | 330, 330 | 325, 321 | 211, 256 |
| **a wait after each relapse** | | 325, 320 | 211, 238 |
| **fewer reports while the relay is crowded** | | 329, 323 | 240, 285 |

The wait gains no frames. It keeps the last few pictures from coming and going each second.

## What failed, and wrong guesses

- **Suspending fast, since it is cheap to undo.** Past 300 ms of lateness the load is Pings: every client probes both of its lines every 60 ms. So the loop suspended nine viewers in ten, and stayed late.
- **Running later, at 130 to 170 ms.** Writes then miss `StaleAfter`, viewers see loss, and parity grows until the loop tips over.
- **The simulator told a relay that an offer was a failover's, and the wire did not.** The first real run left 45 viewers refused. Offers now say `failover=1`.
- A suspended feed at first went on knocking, and its viewer on probing. Both cost about as much as the video.
- We did not take up [the diff that let viewers back in](a-collapse-that-fed-itself-readmit.diff). It leaves the refusals, which are the cost.

## What only real processes showed

With all that, kills at 72 to 76% load still collapsed, though no longer for good. A line of each loop's state every 100 ms showed four more causes.

| Cause | How it showed | What we do |
|---|---|---|
| A loop drops writes that are over 30 ms late. While reports waited, feeds learnt those as the path's losses, for 30 s | 2 to 5 MB a second of parity on clean links, which was half of all packets | A strained relay learns no loss from packets that it may not have sent |
| Handshakes came in bursts | Nine offers in 170 ms made a loop 150 ms late | The burst shrinks with the time that video leaves, from 40 ms to 8 |
| At 120 ms of lateness every client probes both of its lines, which doubles the relay's reports | The loop stayed late for 1.3 s with no handshake at all, and then fell 500 ms behind | A crowded relay's viewers wait 300 ms. `crowded` is now news to them all, and lasts 5 s |
| An overloaded relay misses its peers' beats, and took that for room elsewhere | It closed its suspended viewers, and refused them | Only a peer that is heard can have room |

In the simulator the first gains nothing (329, 323 and 241, 286), since its relays seldom drop a write. The second and third together give 330, 325 at 55%, and 267, 296 at 40%. They were not tried apart.

## What is left

Real kills, watched for 25 s. The machine's other cores were overloaded in most, so trust only large differences. Each entry is the load before the kill, and the viewers who were frozen in the last second, of 330.

| build | runs |
|---|---|
| before | 82%: 149; 77%: 160. Neither had a second with under 33 frozen |
| all of the above | 68%: 3; 76%: 73; 79%: 288 |
| and fewer reports from calm viewers, on a busier machine | 65%: 208; 68%: 39; 71%: 33; 55%: 72; 72%: 0 |

So past about two thirds, where the survivors are asked for more than they have, pictures still stop in waves. Most waves now end within ten seconds, and nobody is refused for good.
A wave begins with about 150 ms of lateness. Cameras then leave for the other relay, which is as full, and must be pulled from there. Cameras do not yet wait longer on a crowded relay, as viewers do.

At half load four kills of four that could be judged passed before that last change, and two of three after. The one that failed was at 55%, with 61 bystanders frozen.

## What it costs

- A viewer of a crowded relay begins to look for another 180 ms later when that relay dies.
- Relays that stay saturated replace standbys more slowly. 28 s after the kill, 282 to 320 of 330 viewers had one at 65%, for 310 to 330 before, and about 190 at 55%, for 235.
- A suspended viewer keeps its seat, and costs about a sixth of what a fed one does.
- Clients of `5e48cfb0` are suspended too, but do not know the reason's words. If they have lost their relay, a full one still refuses them.
