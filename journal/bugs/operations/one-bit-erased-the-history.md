# One flipped bit, or one wrong clock, erased the history

**Found by** an independent test of the operator's tools, and a review of the design. A bit of the first of three viewings flipped. All three left the answers, and then the disk. One reading of a clock that was a month ahead did the same.

**Cause.** Loading stopped at the first error, and the first save replaced the file. Age was judged by each reading of the wall clock.

**Fix.** Each saved record ends with a checksum, which older releases pass over. From a damaged file every whole record is taken, the times that a lost one may have covered become a gap, and the file is kept. To skip only the line would not do: after a rewrite one line has up to 5 MB. Nothing is forgotten for its age until the clock has run for an hour without a jump. Webhooks' events follow the same code (`server/durable`).

**Tests.** `TestAFlippedBitCostsAtMostOneViewingAndTheAnswerSaysSo`, `TestADamagedFileIsKeptAndItsSuccessorHasWhatWasWhole`, `TestADamagedFileCostsOnlyTheDamagedEvent`, `TestAClockThatIsWrongForAWhileCostsNoHistory`, `TestAWrongReadingOfTheClockGivesUpNoEvent`.

**Cost, and what is left.** What is too old stays for an hour after a start. A clock that stays a month ahead for over an hour is believed.
