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
