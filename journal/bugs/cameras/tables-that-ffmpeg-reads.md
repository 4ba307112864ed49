# MPEG-TS whose tables ffmpeg reads was dark and unrecorded

**Found by** an independent test, from public bug reports. An encoder wrote a wrong CRC in every table. Nothing was recorded, the log named no cause, and the exit status was 0.

**Cause.** The tables were parsed by astits, and one that it refused was dropped in silence.

**Fix.** They are parsed in `ingest`, as far as they make sense. One with a wrong CRC is believed if there is no other, or if it comes twice, as damage does not. One that is only announced is not applied. A lone video with no tables at all is known by its own bytes, from a keyframe after 5 s, and what came before that is told as lost.

**Tests.** `TestTheFirstProgrammeWithVideoIsReadWholeWhateverItsTablesAreLike` and `TestVideoWithNoTablesIsReadFromALaterKeyframeAndItsStartIsToldAsLost`.

The first fix waited only for 30 pictures and two keyframes, and took whichever video came first. An independent test joined two programmes of intra-only video between tables, and had the wrong camera recorded (`TestAJoinBetweenTablesThatAreSecondsApartWaitsForThem`).

**Cost.** A damaged first table is believed until the next comes.
