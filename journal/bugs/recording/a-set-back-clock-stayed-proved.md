# Wrong times were called proved, after a clock was set back or a playlist paused

**Found by** reviews of the fixes for times of capture.

**A clock that is set back between keyframes.** No piece can begin there, so the frames until the next keyframe kept the old clock's times, as proved. Their piece is now listed as estimated.
To begin another take at that frame would date them rightly, but no clip could decode them. So `TestNoTimeIsCalledProvedThatAClockGaveBeforeItWasSetBack` takes the place of a test that was expected to fail, and that wanted such a take.

**Cost.** Up to 10 s before the step are listed as estimated too, and a clip of that time is in one more file.

**A short pause that ends on a whole second** was taken for rounding, since some playlists state a rounded date now and then. A playlist that has stated any date to a fraction does not round. `TestAShortPauseThatEndsOnAWholeSecondIsNotTakenForRounding` now says that its dates are so, and `TestAPlaylistsDatesAreFineOnlyIfItStatesAFraction` holds the parser to it.
