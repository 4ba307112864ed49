# A damaged piece cost the good video around it

**Found by** an independent test of the pages.

**How it showed.** With 16 bytes of one piece overwritten, playback stopped 3 s early, the bar still said "Recorded", and a clip across the piece saved nothing.

**Cause.** A list reads no piece, so it cannot know of damage. A relay refuses a whole clip that touches such a piece, and the page asked for 6 s at a time.

**Fix.** The refusal gives the piece's time. `store.js` remembers that, and shows it as a hole in every later list. Playback and clips stop short of it, and go on after it.

**Test.** `TestADamagedPieceCostsOnlyItsOwnTime`.

**Cost.** The page reads the times out of the relay's message, which the test holds it to. A reload forgets the damage until it is met again.
