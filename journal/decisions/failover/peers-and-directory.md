# One state for each peer, and one directory

## The problem

A peer could be gone, lost, astray, untold, doubted, unwatched, unreached, unheard, sighted, silent or a stranger. Eight files of `relay` and six of `server` decided.
Those of `server` had six goroutines, five locks and real timers, so the simulator had never run a list, a 404, or the passing on of members.

## What was built

| | Replaces |
|---|---|
| `Peers`: one record for each relay, and one ordered `State` | Two maps, five fields of each neighbour's session, three lists, and the predicates above |
| A `Question`, which the shell carries and answers, and a `Round` of them | The canvass, the last call, the search for aliases, that for strangers, the gossip, the watch on retired relays, and the audit's three loops |
| `Directory`: claims and statements side by side. A refused connection is an empty statement | Two caches of what peers said, and five ways of patching a list with them |
| A `Catalogue` that shares each relay's sorted list, and settles conflicts by the weight of evidence, in the request's goroutine | A sort of every camera of the fleet on the video loop |

Three pairs that differed only by accident are now one each: astray and untold, silent and out of reach, and lost now implies out of reach.
The 145 scenarios that `make same` compares gave the same reports, with the simulator answering the new questions.

## Options

| | |
|---|---|
| Ask on the direct session | Not built. The peers that need asking are those with no session. It would also add packets to every run |
| Delete all that serves a peer which answers and is not heard | Not done. That is a relay whose session is yet to open, one that blocks UDP from its peers, or one of the last version, and some thirty passing tests hold it. It is now one state and one poll |
| A B-tree that is copied on write, for lists | Not built. Rosters already come sorted, each from one relay, and statements would need a second tree |
| Copy only beats to NATS while every session is healthy ([the diff](peers-and-directory-nats.diff)) | Built, in the simulator only, where 143 reports of 145 were the same. Not kept. It deletes nothing, saves an idle relay nothing, and a session's failure would have to be noticed first. Loops of one relay would also need another way to hear each other |

The hope was to delete 1,500 lines or more. The source is about as long as it was: the fallbacks were merged, and not removed.

The 51 scenarios with relay faults, but for the two largest, also gave the same reports. `TestNoRelayDeniesALiveCameraWhateverFails` asks every relay for its list and for each camera
ten times a second, under random faults. It found no false answer in 300 schedules.

## Lists among 600 relays

One real relay with two threads, a camera and a viewer, among 598 mock peers of 50 cameras each, on three cores that other work was also using. Medians of 8 s, and the video loop's stalls in that time.

| Change | 20 cameras | All cameras | `/api/cluster`, whole | Requests to peers a second |
|---|---|---|---|--:|
| Before | 50 ms; 14 | 7.1 s | 572 ms | |
| The shared Catalogue, and only the first relays of each order | 12 ms; 4, for 9 with no request | 1.1 s | 650 ms; 14 | 310 to 1,020 |
| At most 64 dials at once, and fewer as more peers are away | 15 ms; 0 | 1.6 s, with zones | 784 ms; 10 | 90 to 200 |
| A page stops at the last name that could be on it; peers past 64 are asked 2 ms apart | 3 to 4 ms; 0 | 1.2 to 1.7 s | 1.8 to 1.9 s; 2 or 3 | |

Taking a Catalogue costs the loop 0.1 ms. Mocks refuse sessions, which is why they are dialled so often.

A wrong guess: that decoding 600 reports at once caused the stalls. Decoding one at a time left 12 of them.

The operator's own page decoded all 3,200 cameras of 64 relays to show 200. Each relay now sends twice its share of those, and adds up the rest. It is asked again only if it has left out one that may count, so the list is still exact.
Run alternately, four spans of 8 s each, the median went from 85 to 99 ms to 23 to 27, and the stalls from 6 to 9 to none.

What is left: with neither NATS nor any session, a list must ask all 600. One in several then takes 1 to 1.7 s, with 7 or 8 stalls.

## An idle relay

A profile among 24 idle relays had 36% of the time in system calls, and 7% in the relay's timers. The cost is waking: for each peer's beat, its copy from NATS, and its acknowledgement.
Acknowledging at once saves one wake. Among 30 relays, half of each kind, that gave 4.86% and 4.60% of a core, for 5.01% and 4.76%. It was not worth a datagram for every segment.

Sixty relays that started on three overloaded cores had no session after 25 s, and spent their time on handshakes. That was not traced further.

## The last drain of an upgrade over HTTP

It took 20.7 s, for 1.4 s over HTTPS. A relay of the last version cannot answer the challenge, so over HTTP no new relay pulls from it: its log had no pull during the drain, for three.
Its viewers can then be handed to nobody, and it sends its cameras away only at its limit of 20 s. That code is the old relay's, and to pull unproved would give a credential to a stranger.
A second SIGTERM after 3 s cost viewers 340 ms, and waiting 410 to 470 ms.
