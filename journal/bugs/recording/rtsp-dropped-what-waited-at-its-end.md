# RTSP dropped the packets that waited at its end

**Found by** two independent tests. An agent was held up for the last second of a flight by UDP, pushed or pulled, and 21 to 30 frames were not recorded. With no pause, a packet that was lost just before the end cost every picture after it. No hole was listed, and the exit status was 0.

**Cause.** The session's end comes by TCP, and closed the UDP sockets with their queues unread. An answer, a report or a keepalive that could not be written ended the reading in the same way. Packets that waited for a missing one were let go only by later packets, in our numbering and in the library's.

**Fix.** A session's sockets are read until they are empty. A failed write is no error, since the reader meets the connection's end by itself. The packets that wait are passed on at the end, and at a stop. In a pull the library now only says who the sender is, and our numbering puts the datagrams in order, with the library's room of 64.

**Tests.** `TestDatagramsThatWaitAtAnRTSPTeardownAreRead`, `TestDatagramsThatWaitAsAnRTSPServerHangsUpAreRead`, `TestRTSPIsReadToItsEndThoughItsRequestsCannotBeAnswered`, `TestPacketsThatWaitForALostOneAreReadAtTheEnd` and `TestAPulledCamerasDatagramsAreReadHoweverLargeAndThoughOneIsLost`.

**Cost.** A session by UDP ends 50 ms later, or in a pull that much for each socket.
