# A click sent the pilot a ring that nobody chose

**Found by** an independent test of the pages.

**How it showed.** P, a click on the defect, "move closer to the crack" and Enter sent a bare ring, and saved a finding "ove closer to the crack". A double click on Point sent a ring at wherever the button had been. A double click on Mark opened two dialogs. Enter on the frame opened the dialog again.

**Cause.** The pilot's dialog looked like that of a finding, but closed at the first click, so the next keys were the page's. It closed at `keydown`, so the rest of the stroke pressed the button that had opened it.

**Fix** (`inspect/marker.js`). The two dialogs work alike: a click moves the ring, and Enter or the button confirms. The second half of a double click that began outside is ignored, and only one dialog opens.

**Test.** `TestAPointerGoesOnlyWhenItIsSentAndWithItsMessage`. `TestAPilotIsShownTheFrameThatWasPointedAtAndThePhonesCameraAndMessagesOutliveRelays` now presses Enter after its click.

**Cost.** A pointer takes one key or tap more.
