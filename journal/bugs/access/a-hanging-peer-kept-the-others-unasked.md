# A hanging peer kept the others unasked

**Found by** an independent test of the fix for bare shares. In a new cluster, one relay's share was not mounted and another relay was paused. Two seconds after the third had saved the first finding, the bare one saved another, and the share's return hid it.

**Cause.** An answer of "the store is new" that had waited for a hanging peer stood for 5 s, during which no peer was asked.

**Fix.** Only the peer that hung is left out for that time.

**Test.** `TestAPeerThatHangsKeepsNoOtherFromSayingThatTheShareIsBare` got 201 before. The script that showed it now loses nothing. Nobody else has read the fix.

**Left.** Until the first save, a hanging peer holds lists up for 1 s in every 5, and in that test an eighth of 20 people's lists got 429.
