# RIST's buffer died with its receiver

**Found by** the developers, as what [the spool](a-pipes-dead-decoder.md) left.

**How it showed.** Two kills of the ffmpeg that receives RIST cost 66 of 480 frames with a buffer of 100 ms, and 120 with one of a second. The exit status was 1.

**Cause.** librist held them, and the session ended with its process.

**Fix.** Every datagram passes our tap, which now keeps it for the buffer's length and 2 s more. The next receiver is sent those first. Its output is read away up to the last packet that began a picture, and as many more as had followed that.
We had guessed that librist would then stay behind for good, by the age of the first datagram. Its delay rose by 0.1 s at most. The same runs now lose no frame, with and without a secret, and at up to 8 Mbps.

**Test.** `TestARISTSourceOutlivesItsReceiver`.

**Cost.** Up to 32 MiB of memory.

**With `username=`** the loss stood at first, on a guess that a password is proved as a session begins. But ffmpeg 5.1 never asks librist to check one, and records a sender that has none. So the port is now lent to the next receiver, which is sent the same datagrams: `TestARISTSourceWithAPasswordOutlivesItsReceiver`.

**A device** gives frames only to a process that has it open, so none exist between two. A second ffmpeg to hold it could die as well, and there was no device to try one on.
`TestADeadDecoderOfADeviceCostsTheRecordingNothing` is expected to fail. A URL such as `ftp://` [has been mended since](a-url-that-only-ffmpeg-reads.md).
