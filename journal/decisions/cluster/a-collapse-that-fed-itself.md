# A collapse that fed itself

## The problem

When [a zone was lost](a-zone-lost-at-peak.md) from relays that were over 80% busy, most viewers went dark and stayed so. In one run of the rig, a relay that had carried 102 viewers was left with 40, and was still full.
Its clients made 200 to 500 offers a second, and about three of them opened.

`sim` did not show it at first: with a small `relay_cpu`, the relays refuse viewers from the start, and those who got in keep their picture. The rig slows the cores after everybody has joined. `degrade` with `cpu` does the same, and then `sim` collapses too.

## The cause

Handshakes always got about a fifth of a core, so that a zone's standbys are replaced within 15 s. Lower layers save only about a quarter with the fleet's mix.
So a loop that could just carry everybody on the base layer stayed late, and sent a quarter of its viewers away. Their offers then took that fifth for good.

## What was tried

The fleet of `zone-lost-at-peak.yaml`, with 330 viewers. At 20 s every relay keeps only a share of its CPU, and at 24 s a zone is killed.
Each entry is **the viewers with a picture in the last 10 of 55 s, and their mean from 21 s on**. Each is one run.

| seed 1 | 65% | 40% | 25%, and no kill |
|---|--:|--:|--:|
| before | 250, 264 | 163, 179 | 167, 135 |
| **handshakes get a quarter as much while a full loop is 100 ms late** | **330, 326** | 188, 209 | 156, 135 |
| that, and dropping viewers faster the later the loop is | | 188, 209 | 133, 115 |
| that, taking viewers back, and refusals that book a time to return, up to 10 s away | | 188, 209 | 155, 135 |
| those, and no seat for a standby while viewers are sent away | | 182, 166 | 105, 56 |
| those without the last, and no moves while any relay is short | | 201, 204 | 149, 123 |
| those, and clients that dial as in a jam after 3 s | | 202, 205 | 157, 125 |
| those, and fewer Pings once a line is 500 ms late | | 201, 204 | 159, 128 |

| seed 2 | 60% | 50% | 40% |
|---|--:|--:|--:|
| before | 267, 267 | 205, 188 | 147, 180 |
| **the quarter** | **329, 323** | 266, 268 | 191, 221 |
| that, taking viewers back, and booked returns | 329, 323 | 262, 268 | 191, 223 |
| those, and no moves while no relay has room | 329, 323 | 262, 268 | 194, 221 |

We expected most from faster dropping, and from keeping standbys out of a relay that sheds. Both made it worse: a viewer who has lost a session costs handshakes, and those are what is scarcest.

### On real processes

The rig's kill, with loads of 68 to 75% before it, watched for 30 s on an idle machine. Each entry is the viewers with a picture at 27 s, of 330, and in brackets the fewest at any third second from 3 s on.

| | runs |
|---|---|
| without the quarter | 330 (323), **178 (5)**, 330 (326) |
| with it | 330 (330), **249 (64)**, 330 (299), 330 (312), 330 (330), 330 (326) |
| and taking viewers back, with no layers given back meanwhile | **288 (150)**, **260 (77)**, 330 (330), 330 (330), 330 (330), 330 (330) |

**So the collapse is not gone.** Those few runs do not even show that it is rarer on real processes. Where it came, viewers were coming back at 4 to 8 a second when the run ended.
Taking viewers back by the loop's lateness, and not by its load, showed no clear gain here or in `sim`, and [is not in the product](a-collapse-that-fed-itself-readmit.diff).
Two things are known to feed it still. Layers are given back while viewers are dark, which can overload the loop again. And about a third of all offers are given up before they are served.

[Suspending viewers](suspending-viewers.md) takes this further.

## Joins at a crowded relay

`TestNobodyElseNoticesAZoneLostAtPeak` broke `base_flows` on some other seeds, and the fault had no part in it. The last of 330 joins in 8 s took 2.0 to 3.7 s. There were two causes:

- **All three relays refused a viewer for whom they had room.** They measured 77 to 82%, but provided for every viewer of the last 12 s as if it would climb to the top layer. A newcomer whose link has been found to carry no more now counts at what it costs.
- **Joins waited up to a second behind earlier newcomers' standbys.** A relay cannot tell the two apart until TLS is done. From 60% of its time it now says `crowded`, and a newcomer's first standby takes its turn over 2 to 11 s.

| | seeds on which a join took over 2 s |
|---|---|
| before | 9 of 30 |
| the forecast | 3 of 6 that had failed |
| and `crowded` from 70% | 1 of 5 that had failed, and none of 7 fresh ones |
| and from 60% | none of 3 that had failed, and none of 14 fresh ones. The longest was 1.88 s |

At first every client with no standby took that turn, and viewers who had just been moved were left without one. It costs a newcomer to such a relay up to 11 s with no standby.
