# A note that was typed just after a jump was taken for shortcuts

**Found by** an independent test of the fix that has a save wait for the frame that was jumped to.

**How it showed.** After J and M, a note lost its first letters, or its space resumed the picture and nothing was marked: 6 times of 8 on a busy machine.

**Cause.** The dialog opens only once its frame is decoded, and until then the keys were the page's.

**Fix.** From M or P until the dialog opens, letters, Backspace, Enter and Escape are kept for it. The page of recordings does the same.

**Test.** `TestANoteThatIsTypedBeforeItsFrameIsReadyIsKept`.

**Cost.** The page's shortcuts do nothing for that moment. Text from an input method is not kept.
