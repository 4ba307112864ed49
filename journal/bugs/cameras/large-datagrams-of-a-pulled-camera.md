# A pulled RTSP camera whose datagrams had over 1,472 bytes was dark

**Found by** an independent test. A camera that serves only UDP sent packets of 1,484 bytes. Nothing was recorded, and the log said only that they made no whole picture.

**Cause.** The library reads into a buffer of that size, and drops a datagram that fills it.

**Fix.** We read the socket for it, and take each datagram whole. The library gets as much as it accepts, which serves its reports.

**Test.** `TestAPulledCamerasDatagramsAreReadHoweverLargeAndThoughOneIsLost`. It costs one more copy of each datagram.
