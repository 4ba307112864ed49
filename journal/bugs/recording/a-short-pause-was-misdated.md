# A playlist with exact dates stayed 0.9 s early after a short pause

**Found by** an independent test of the fix for dates in whole seconds.

**How it showed.** With `--source-clock`, an HLS camera paused for 0.9 s while its timestamps stood still. Every later frame was dated 0.9 s early, and called proved.

**Cause.** Every playlist's dates were allowed 1.1 s, even those that had agreed with their timestamps to the millisecond.

**Fix.** The playlist's reader compares each segment's date with the last. The dates are exact if more have agreed to 10 ms than have not, and none that disagreed was a whole second. Exact dates count from 250 ms, as any other source's do.

**Tests.** `TestAShortPauseThatAPlaylistDatesExactlyMovesItsFrames`, and `TestOnlyDatesThatHaveAgreedAreExactWhereTheyMove`.

**Cost.** None found.

**What remains.** A pause of under 1.1 s before any two dates have agreed is heeded a few segments late. One that ends on a whole second is taken for rounding.
