# Overload hid the cause that no faster core would mend

**Found by** an audit of the tests. `TestALateSourceReachesOnlyThoseWhoChoseADelayedPicture` had been eased to accept "a faster core" beside a declared delay of 1 s.

**Cause.** Only one part of a delay was named, and a busy decoder always came first.

**Fix.** `SourceDelay.Explain` goes on to the next largest part while the rest would be late by themselves. The test has its first assertion again.

**Test.** `TestEachPartThatMustBeMendedForALivePictureIsNamed`.

**Cost.** A longer message where there are several causes.
