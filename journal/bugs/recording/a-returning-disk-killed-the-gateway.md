# A full disk that got room killed the gateway, with all the video that waited

**Found by** an independent test of limits.

**How it showed.** 36 pilots of 8 Mbps had 0.9 GiB waiting. When the disk had room, memory went from 2.1 GiB to over 4, and 621 to 916 s of video were lost.

**Cause.** Each camera took its whole queue in one round, and copied it several times into fragments, all cameras together. Go then let the heap double.

**Fix.** A round takes about a piece of the queue, and four cameras at a time encode a backlog (`archiver/writer.go`). Go's memory limit follows the gateway's budget. The same case peaks at that limit, 3,216 MiB, and loses nothing.
A stop also waits for a backlog for as long as it shrinks, where it gave up after 10 s.

**Test.** `TestABacklogIsWrittenAPieceAtATime`.

**Cost.** One more sync for each 16 MiB of a backlog.
