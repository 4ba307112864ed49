# A restarted sender was swallowed, or misdated

**Found by:** an independent test of the clients. Both came of waiting 20 s, and not 3, for a recorded source that ffmpeg reads.

**How it showed.** A sender of FLV by UDP was started again after 5 s, and all 360 of its frames were lost, with exit status 0. After a restart of 6 s, MPEG-TS by HTTP or RIST was dated 6 s early.

**Cause.** The old ffmpeg took the new header for data. And it held the old sender's last two pictures until the new one's came, so those passed for a backlog, in which a jump takes no time.

**Fix.** The spool ends a decoder's stream where a container begins after a gap, and the next decoder starts there. If one ends by itself, the next starts at the first gap after its last packet. The first pictures after a silence, if their timestamps follow on, are taken to have come before it.

Those 20 s also ran from ffmpeg's start, so one RIST flight in twelve lost its first seconds, and each its last pictures. They now run from the first byte, and end with the stream's end, and not with a kill.

**Tests.** `TestAFlightThatBeginsLateHasItsWholeTimeForAFirstPicture`, `TestAnEncoderThatBeginsAgainOnOneConnectionIsRecordedFromItsStart`, `TestPicturesThatStoodInFFmpegThroughASilenceAreNotLate`.

**Cost.** A bare stream that follows a container on one connection passed for that one's sound, until [its framing was followed](a-stream-that-followed-a-container.md). To know it by its first bytes after a gap was tried and undone: a container that stalled just before a picture then stayed dark.
