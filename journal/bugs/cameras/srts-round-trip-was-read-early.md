# SRT's round trip was read too early

**Found by** an independent test of the connectors. Over a round trip of 720 ms, frames of 761 ms were given as 323.

**Cause.** The library's average starts at 100 ms and moves an eighth of the way to each sample. Its least value after 600 ms was kept.

**Fix.** While the average rises, the sample is worked out from its step. While it falls, the average itself is taken. Neither is below the sample, even if two came between two looks.

**Tests.** `TestSRTsRoundTripIsNotReadLowWhileItsAverageRises`.

**Cost, and what is left.** None.
