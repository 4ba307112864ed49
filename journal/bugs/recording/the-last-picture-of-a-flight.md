# The last picture of a flight

**Found by** an independent test of shared transcoding. A gateway recorded 2,972 of the 2,973 frames that an SRT pilot, ffmpeg 5.1, had been fed.

**That loss is the sender's.** We captured the datagrams that reached the gateway's port in 80 flights of 2 to 6 s. Each PES packet stated its length, so whole pictures could be counted.

| Gateway | Flights | The last picture came whole | In part | Not at all | Every whole picture was recorded |
|---|--:|--:|--:|--:|--:|
| `be7a0fa3` | 20 | 13 | 3 | 4 | 20 |
| Before the fix below | 20 | 5 | 6 | 9 | 20 |
| The same, with a helper that had nothing to do | 20 | 7 | 8 | 5 | 20 |
| After it, watched, and transcoded by a helper | 20 | 10 | 6 | 4 | 20 |

In each flight that lacked a frame, ffmpeg's shutdown packet came with the rest of that picture unsent. The first flight was not captured, but it had the same sender and the same symptom.
The part of a picture that a hang-up cuts off is dropped, and is not counted: a counted loss makes the gateway exit with 1, and over a quarter of these flights ended so.

**A loss of ours, found by reading.** ffmpeg usually states no length for a picture. Stuffing in its last packet then marks the end, but one picture in 184 fills that packet.
The next picture shows where such a one ended. The last of a stream has no next, so it was dropped, whole, and nothing was said.

**Fix.** As a link ends, such a picture is passed on if its bits prove it whole (`ingest/mpegts_end.go`). Passing it on unchecked would have ended many flights with a garbled frame.

**Tests.** `TestALastPictureWithNoEndMarkIsReadIfItIsWhole`.

**What is left.** Only H.264 and H.265 can be proved whole. If the source hangs up after a picture that cannot be judged, and that no length shows to be cut off, it is left out and counted as lost (`TestALastPictureOfMPEG2WithNoEndMarkIsReadOrCountedAsLost`).
So ffmpeg's MPEG-2 by SRT, which is often cut off there, often ends with exit status 1. Our own stop counts nothing, since it could as well have come a picture sooner.

**A second reading** found three more cases, now mended: MPEG-TS in RTP never reached that end; a careless encoder's whole picture passed for broken; and a last packet with no picture in it was counted as lost. The second has no test.
