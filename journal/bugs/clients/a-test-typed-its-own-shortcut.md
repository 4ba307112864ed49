# A test typed its shortcut into the dialog that this had opened

**Found by** CI, once: `TestANoteThatIsTypedBeforeItsFrameIsReadyIsKept` pressed M, and never saw an empty note.

**The likely cause.** chromedp sends a key's `keyDown` and its character as two events, and Chromium delivers the character though the page has cancelled the first. If the dialog opens between the two, its note is "m". With 400 ms between them it was "m", and with `rawKeyDown`, as a keyboard sends, it was empty. The failed run did not record the note, so a dialog that never opened is not ruled out.

**The fix.** That press uses `rawKeyDown`. The assertion is the same, and a separate review found the test as strict. The product is unchanged.
