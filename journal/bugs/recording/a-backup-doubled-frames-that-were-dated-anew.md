# A backup doubled frames that were dated anew

**Found by** an independent test of the operator's tools.

**How it showed.** Backups were made twice a second while a queue drained, and each was merged back. 4 of 55 doubled frames in a clip, once 2 s late. With timestamps that ran 25% fast and a stall, 21 of 55 made a false take, up to 7 s early.

**Cause.** The start of a piece counted as its twin only if the whole kept its take or had the cause `clock`, and had moved later by under a second. But a piece that follows a hole becomes a new take and keeps its cause, and one that is fitted moves by seconds.

**Fix.** Pieces of one run and number are twins if their times touch, and they have one take or either begins one, other than at a restart. The one with more bytes is the whole. Dropping the test of time and take would hide what `244ad1e0` records under the same name after a rollback.

**Test.** `TestTheStartOfAPieceIsItsTwinHoweverTheWholeWasDatedLater`.
