# Chance decided which of two programmes was recorded

**Found by** an independent test. Two joins a tenth of a second apart recorded different cameras under one name. If both tables had one PID, the recording mixed both cameras.

**Cause.** A programme was known by its table's PID, and the first table to come was taken.

**Fix.** Programmes are known by their numbers, and the PAT's first with video is read. A later one's table settles nothing while an earlier one's is yet to come. Many multiplexers list programmes that they have left out, so that wait ends after 10 tables or 60 pictures. Packets are held meanwhile, so it costs the recording nothing.
Once chosen, a programme is kept for as long as the PAT lists it, since a change would mix two cameras.

**Test.** `TestTheFirstProgrammeWithVideoIsReadWholeWhateverItsTablesAreLike`.

**Cost.** If the PAT's first programme is absent, the first picture comes about a second later.
