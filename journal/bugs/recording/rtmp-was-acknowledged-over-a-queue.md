# An RTMP sender that wants acknowledgements lost the end of its flight

**Found by** a review of [the fix for senders that do not](rtmp-lost-the-end-of-a-flight.md). On the real programs, a sender of 4 Mbps that stated a window, on a link of 3.2 Mbps, had 393 of its 480 frames recorded, with status 0. It now has all.

**Cause.** A caller that asked or waited, and any server that we pulled from, was acknowledged every 512 KiB. One that reached a closed socket destroyed the video that was queued there.

**Fix.** A peer is acknowledged only when it has no queue: while its pictures are within 150 ms of the quickest, or when it has stopped. After two stops it is acknowledged as soon as it has sent as much as it had at those, which is when its window has let it send no more.

**Tests.** `TestAnRTMPSenderThatAsksForAcknowledgementsKeepsItsQueueAsItCloses`, which was expected to fail and now runs in virtual time, and `TestAnRTMPSenderThatKeepsToAWindowIsAcknowledgedOnlyWhileItHasNoQueue`.

**Cost.** A sender that keeps to a window, and is behind, stops twice for 300 ms, and then for a round trip in each window. If its window is not the one that it stated, those two stops last 2 s.

**What is left.** A link that stalls for that long, just while a closed sender's queue drains, still draws an acknowledgement. A sender's own pings are answered at once.
