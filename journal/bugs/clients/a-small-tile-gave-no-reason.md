# A very small tile gave no reason for being dark

Found by an independent test of the inspector's page.

**How it showed.** Under 240 pixels wide, a tile had only its headline. An expired token looked like a camera that was off.

**The cause.** Its style hid the cause, for want of room.

**The fix.** It shows the first two lines of it, in smaller type.

**The test.** `TestAVerySmallTileSaysWhyItIsDark`.

**The cost.** None.
