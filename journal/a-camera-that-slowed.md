# A camera that slowed was misdated, or listed as damaged

**Found by:** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| MJPEG fell to a picture in 2 s, and three were dated up to 5.9 s early | Three lone frames kept to the count, in case a stall had let them through | They wait for those after them, which show which it was |
| It paused in its first seconds, and 44 were up to 3.9 s early | Its rate was a mean over the pause, so its own pace passed for catching up | A pause is left out of that rate |
| A fall to three a second was listed as holes, and as a `loss` of 10 s | Each step was held against the piece's usual one | Three alike in a row are the camera's pace |

**Tests.** `TestFramesWithNoTimestampsAreDatedWhenTheyWereTaken`, `TestAPauseInTheFirstSecondsIsNoPartOfTheRate`, `TestACameraThatLowersItsRateHasNoHole`.

**Cost.** A `kill -9` just as such a camera slows can lose those three pictures, though they came over a second before.
