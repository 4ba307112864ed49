# A finding is named by its own bytes

## The problem

A defect ended as a loose PNG. A finding must be called saved only once the store has it, and must be neither lost nor doubled when a page sends it again by another relay. There is no database, and not every store can refuse to replace an object.

## Its name

| Option | Against |
|---|---|
| A relay chooses the ID | A page that got no answer sends it again, and it is doubled |
| The page chooses it | Whoever has seen an ID can replace that finding, and a write that arrives late can undo a later one |
| One file for a flight's findings | Two relays would each overwrite the other's |
| **The frame's time, and the hash of the stored bytes** | The record can have nothing that differs between tries, such as when it was saved. The store's own date has that. And its encoding must never change within a version, which a test holds to the sample |

Only the last was built. The time in the name lets a list keep to a token's span before it reads anything. The picture is written first, so a finding is never listed without it.
A withdrawal is an object of its own, as a link's revocation is.

Findings need a right of their own, and a link has them only if that was ticked. Otherwise every link with recordings that had been sent already would have begun to show the staff's notes and names.

## Where the picture comes from

The relay could have fetched the still from the camera itself, and so vouched for it. But that crosses the drone's uplink twice, fails once the camera has let the frame go, and gives other bytes on a second try. And a recorded frame needs a decoder, which relays lack.
So the page sends the picture, and its author answers for it.

## The upload stopped the live picture

A viewer's reports share the uplink with that upload. This is one viewer in Chromium, behind a modem of 1 Mbps with a queue of 2 s, sending 600 kB, three times each way. The source had 15 frames a second and the cores were busy, so the longest gap with no upload was 162 ms.

| Sent | Took | Queue after 3 s | Longest gap between frames |
|---|--:|--:|--:|
| as one form | 5.3 to 5.5 s | 0.5 to 1.6 s | 505, 164, 561 ms |
| on a WebSocket, in a window that gives way to 25 ms of delay | 6.5 to 6.7 s | under 0.05 s | 150, 190, 176 ms |

The agent also warned of its CPU during the first form's run. A pointer for the pilot, of about 20 kB, left the gap under 120 ms, and is sent as it is.

The first three tries at this measurement showed no harm. One had the queue on the way out, where Linux keeps TCP short by itself, and none had the video's UDP in that queue.
In a model of the link, a window that shrank by a whole part for each late one took 2 to 2.5 times as long as the link needs, and one that grew by a quarter 4 to 5 times. Half each way takes 1.05 times, with at most 120 ms of queue from 300 kbps up.

## Opening the recording at the held frame

The page knows a held frame's time only by its own clock, so it asks the camera, by the `HEAD` of a still. That time was expected to be the recording's own. It was 7 to 9 ms earlier, for 14 frames of an RTMP source, so the page opened one frame early each time.
The live picture and the recorder each tie the source's timestamps to the clock by themselves. The page now takes the nearest frame. At 60 frames a second that difference would still be a frame. A recording that stored each frame's live timestamp would make it exact.

Through a gateway, at 30 frames a second, six held frames of six opened at the very frame.

## Times

With a directory for a store, pictures of 500 kB, and one core for the relay and its client. These are single runs, and the recording was a small one.

| Findings | One is saved in | Their list | Their report |
|--:|--:|--:|--:|
| 1 | 33 ms | 2 ms | 0.05 s |
| 50 | 22 ms | 5 ms | 0.9 s, 25 MB |
| 500 | 22 ms | 36 ms | 9.4 s, 252 MB |

From <kbd>Enter</kbd>, pressed at once, until "Saved" took 0.8 to 0.9 s through a gateway, with the fetching of the sharp still. A list costs an S3 store one `GET` for each finding, and has not been timed against a distant one.

## The fault test

`TestNoConfirmedFindingIsLostOrDoubledAndNobodySeesMoreWhileRelaysAndTheStoreFail` has the relays, the store and the faults of [the test of links](sharing-one-flight.md). Authors save, repeat and withdraw findings, links are made and revoked, and staff and guests ask for lists, pictures and reports.
Every answer is held to all that had been confirmed before it was asked for.

A run has 110 to 150 confirmed findings, about 55 repeats, and 1,000 to 1,400 answers. Six runs of five seeds held, two of them under the race detector.

| A fault put in on purpose | What the test said |
|---|---|
| A finding is confirmed 0.3 s before its picture is written | a picture got 502, and a report lacked one |
| The relay adds its own time to the record | one finding was kept under two IDs |
| A list does not stop at the end of a span | a guest's report had a later finding |

## What a tester found

A position's values were stored as they came. One byte that was not UTF-8 made that camera's list unreadable to strict parsers, for everybody. A ring with no `y` was kept at the top edge, and text after the JSON was passed over.
Findings, directions and links now share one strict reader, and a position is held to the same rule as a camera's telemetry.
