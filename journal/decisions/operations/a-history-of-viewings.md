# A history of viewings, with no database

## The problem

A trial as a new operator could not answer "why was Ada's picture bad at 10:40?". A relay kept two minutes of each open session, and dropped them when she left or failed over.
The log showed each viewing twice, since a standby looks the same. And the relay whose record is most wanted is the one that has died.

## What is kept

A relay already samples every viewer once a second, for the operator's page. The history is made of those samples, after the loops have been let go. Nothing was added to a loop or to a packet.

| Option | For a relay with 600 viewers | |
|---|---|---|
| Every sample, of about 56 bytes | 2.9 GB a day | Reckoned, not built |
| SQLite | Needs a disk, which a relay does not, and still dies with its relay | Not built |
| Runs of one layer and reason, with the link's worst figures | 64 MB took 5,000 viewers for 4,580 s, or 6,400 viewer-hours, with a tenth of them changing layer every 5 s | Chosen |

Runs are cut into parts of at most ten minutes or eight runs. Of two versions of a part, the longer holds. So one function gives "what has changed since this cursor",
and it serves a keeper's copy, a restarted relay that takes its record back, and the file on disk. There is no queue to bound.

## Knowing what is missing

A list of relays that did not answer is not enough: one that answers may have restarted empty, been paused, or dropped the oldest, and one that is dead may be wholly covered by a copy.
So each store keeps the intervals for which it has *all* of a relay's record. A copy takes those over only once it has caught up, and a line of the file only vouches for the lines before it.
An answer's gaps are then a subtraction. The same intervals say whom to ask, so each record crosses the network once, and not three times.

The price is that time before a relay's first start is a gap too. Nothing tells it from a record that was lost.

## Joining sessions

Token, camera and address do not identify a player: two tabs share all three, and a phone changes the last. So the client names its viewing, and sessions without a name are not joined.
The obvious place is the offer's URL. But browsers keep CORS preflights by URL, so that would cost every join a round trip. A page puts it in the SDP.

## What it costs

`BenchmarkASecond`, with 5,000 viewers and a full store, on a busy AMD EPYC host, in four runs:

| | |
|---|--:|
| Recording one second | 0.6 to 1.8 ms |
| One copy, at both ends, in JSON. There are two, every 2 s | 41 to 62 ms |
| Finding a name | 7 to 12 ms |
| A whole collection of that heap | 19 to 26 ms |

That is about a twentieth of a core, on a relay that needs ten for so many top-layer viewers. Sending only the parts whose state has changed would save most of it, and was not worth a second kind of message.
The store counted 55 MB when the heap had 46.

**The effect on video was not settled.** `steadycast bench --relays 3 --cores 3 --cameras 40 --zipf 1.1 --mix base` was run in turn with and without the history, three times each, on a host with a load of about 100.
With 2,400 viewers no run of either counted. With 1,200, one of each did: 1.39 cores and 40 ms of added delay at p99 without, and 1.54 cores and 50 ms with.
That is ten times the CPU that the table accounts for, but the other four runs delivered 8 to 22% of their frames, with either build. It needs a quiet host.

## On real processes

Three relays with `--state-dir`, three cameras and twelve viewers, once. One relay was paused for 14 s; one was killed and came back with an empty disk; one was drained; then all were killed and restarted.
The answer had twelve viewings. Its six gaps were the times that a relay had been away, and began at most 2 s before each fault. A failover left 1.1 s not known after the pause, and 2.9 s after the kill.

## A reason that was wrong

A recorder that shares no code with the history cut a viewer's link to 60 kbps, and the next 33 s were put down to "starting, or still measuring the link".
A feed says that whenever it waits for a keyframe. Changing what it says would change what viewers do, so only the operator's sample was mended: after a session's first 3 s, such a stop has a cause that is not known.
The viewer's own words for it are as they were.

In another run that viewer had no frame for 38 s, and 31 of them were on record as a reduced picture. Behind a short queue each new keyframe starts the stream again, so nearly every sample finds it on a layer.
A sample now also says whether the stream broke off in the last 1.5 s, or its queue is past the deadline. In `sim`, on twelve such links, 43 samples of a dark viewer had claimed a picture: one did with the first rule, and none with both.
