# What one late relay costs the others

## The problem

In [the run of 60,000 viewers on 159 relays](../speed/sixty-thousand-viewers.md), a few relays and machines of clients fell behind at 22 s. By 50 s every relay did three times the work, and viewers on quiet machines were 65% dark.

What the records showed, beyond that:

- **The quiet relays swept the late ones.** Relays in `us`, whose cameras the other regions watch, answered 404 about 200 times a second, and a quiet one in `eu` 10. [The earlier limit](a-storm-among-relays.md) stops only a relay that is itself crowded.
- **Questions to peers took as much time as offers to them,** and late relays answered 503 up to 290 times a second. The code has one path that fits: a peer that answers after a silence, blind sweeps, and then a roll call of the whole fleet. The records do not name the requests.
- **TLS toward peers took 4.6% of the CPU.** Each request that was given up closed its connection.

A wrong guess: that cameras could not get back in. In a third of the clients' machines, sampled at eight times, no dark viewer that had a session had a camera with none. Cameras did fail to get new standbys. So nothing was changed in the order of handshakes.

## The options

| | Kept | Why |
|---|---|---|
| No sweeps at all while the bus is heard | No, and not built | A sweep still finds a camera whose claim was lost, or whose relay has only just stopped being heard. It would also change the packets of every simulation in which a camera is missing for a second |
| **A ration of guesses for the whole cluster** | Yes | Each offer costs a relay 5 ms for each relay of the cluster, with 5 s in hand. Three relays each have a burst of 330, and 159 have 6. A few missing cameras in a small cluster never reach it, so the 176 scenarios of `make same` gave the same reports |
| A limit on the dials to one peer | No, and not built | Among 159, a relay has one to three pulls from each peer. The flood is the sum of them all |
| **Questions only for the peers that are not heard** | Yes | |
| **Questions and hangups that run on for 4 s** | Yes | Offers are still withdrawn, since a relay does not admit one whose connection has closed |
| Resumed TLS sessions, or no ML-KEM between relays | No, and not built | A resumed handshake still makes the key exchange. It is better to make no handshake |
| Pulls that outlast 900 ms of silence | No, and not built | In the simulation of 159 relays below, they ended up to 100 times in 4 s, beside 20,000 offers of sweeps |
| **No search by viewers for a camera that is known to be silent** | Yes | It applies from half of the ration, for the sake of small clusters' packets |
| **Standbys that stay on a full relay** | Yes | [A later run](../../bugs/cluster/standbys-all-moved-to-the-one-relay-with-seats.md) showed it |

## What each gains

One relay of 159, with 100 missing cameras, in the unit tests:

| | Before | After |
|---|--:|--:|
| Offers in 20 s (the ration) | 11,942 | at most 50 |
| Questions and offers in 10 s, while peers keep answering after silences | 2,844 and 6,364 | 0, and at most 30 |
| Questions in 2.5 s, with no bus | 790 | at most 316 |

In `sim`: 159 relays in two regions, 600 cameras and 1,400 viewers. For 14 s, two relays have a twentieth of a core and three stand still for 1.7 s in 2.5. A third of the cameras lose their uplinks for 12 s.
It has the ration and the questions, and not the later changes. Both builds gave everybody a picture again at the same time, and neither collapsed: a relay there has only nine viewers.

| From 16 to 32 s | Before | After |
|---|--:|--:|
| Offers of sweeps | 77,790 | 3,368 |
| Other offers of pulls | 2,883 | 1,294 |
| Pulls that opened | 5,066 | 1,188 |

On 20 real relays in two regions, with TLS, 220 cameras and 460 viewers, all on ten shared cores. The counts are of 16 relays over 33 s, but for connections, which include the other four's and the clients'. Each is one run, on a host whose load was twice its cores. They have all but the last change.

| | | 404s | 503s | Connections | Admitted |
|---|---|--:|--:|--:|--:|
| Four relays stopped for 1.7 s in 2.5, and a quarter of the clients for 12 s. Each relay has 24% of a core | before | 3,570 | 166 | 2,854 | 3,262 |
| | after | 2,777 | 289 | 2,851 | 3,181 |
| All relays have 7% of a core for 10 s, and 26% after. The clients stall as above | before | 5,157 | 1,322 | 12,722 | 4,190 |
| | after | 2,663 | 989 | 8,593 | 3,469 |

**So among 20 relays the gain is small.** The first pair shows none in pictures: the run after was the darker, by about 8 points. In the second, 11 s after the starving ended, 103 sessions were in handshake for 518, but the run before had begun from a worse state.
A cluster of 20 may still make 200 guesses a second, which is about what it made before. The ration matters where the fleet is large. What the kept connections and the viewers' search gain by themselves was not measured beyond their tests.

## What is left

- A client whose lines are all silent dials every 0.7 s, since it cannot tell its own stall from its relays'. A machine of 700 clients can so make 1,000 connections a second.
- A relay that hears no beat for over a beat and a quarter sweeps blindly, with up to 500 offers a second unless it is crowded. Its own lateness can cause that.
- A pull's offer that waits for 300 ms is made again over the direct session, up to 20 times a second, and a peer that is only late admits both.
