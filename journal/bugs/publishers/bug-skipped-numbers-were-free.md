# A camera's skipped numbers were free

Found by a review of the security page.

**How it showed.** A camera whose every packet skipped 2,000 sequence numbers took a tenth of a loop, and one token may have 64 sessions. Such a packet took 10 µs, and an ordinary one 0.5.

**Cause.** A camera was charged for its packets, and not for the holes that it made the relay keep.

**Fix.** Every 16 skipped numbers count as a packet. That camera now has about 100 packets read a second, for 10,000, and one that loses half of 50 Mbps is not touched.

**Tests.** `TestACameraPaysForTheNumbersThatItSkips`.
