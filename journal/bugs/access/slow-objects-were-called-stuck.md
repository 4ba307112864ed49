# Slow and restored objects were called stuck

**Found by** an independent test of [the fix for an object that hangs](a-hanging-object-a-race-for-links-and-a-late-upload.md).

**How it showed.** On a bucket that listed at once and took 11 s for an object, three sound findings were listed as unreadable, with 200. At 2.7 s a good link got 503. A list of 130 sent that store 3,387 requests in place of 129. On a directory, a file whose reading had once hung stayed unreadable after it was restored.

**Cause.** The verdict came at two thirds of the time allowed, and its witnesses read no data. On a directory, every later reading joined the one that hung.

**Fix.** That fix is undone. A later verdict would only move the delay at which it is wrong, since nothing tells a slow object from one that never comes. A second reading by the file's inode was written and dropped untested, since it doubles the load on a slow disk.

**Tests.** `TestObjectsThatAreSlowWhileListingsAreQuickAreRead` takes the place of `TestOnlyAnObjectThatAloneNeverComesIsSaidToHang`, which tested the code that is gone. `TestAnObjectWhoseReadingHangsHidesNoOther` is expected to fail again.

**Cost.** The old bug is back: a list with an object that hangs gets 503, which is at least no wrong answer.
