# A camera that slowed was misdated, or listed as damaged

**Found by:** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| MJPEG fell to a picture in 2 s, and three were dated up to 5.9 s early | Three lone frames kept to the count, in case a stall had let them through | Only the first does |
| It paused in its first seconds, and 44 were up to 3.9 s early | Its rate was a mean over the pause, so its own pace passed for catching up | A pause is left out of that rate |
| A fall to three a second was listed as holes, and as a `loss` of 10 s | Each step was held against the piece's usual one | Three alike in a row are the camera's pace, unless they are a predicted stream's keyframes |

**The first fixes** caused two faults, which an independent test of them found. The three lone frames waited for those after them, so a kill lost 7.5 s. And a sender that dropped all but its keyframes passed for a slow one.

**Tests.** `TestTheFirstPictureOfACameraThatHasSlowedIsDatedRightly`, `TestASenderThatDropsAllButItsKeyframesHasHoles`, `TestAPauseInTheFirstSecondsIsNoPartOfTheRate`, `TestACameraThatLowersItsRateHasNoHole`.

**Not fixed.** That first picture is early by one interval. It must be on the disk before anything shows that no stall has let it through (`TestTheFirstPictureOfACameraThatHasSlowedIsDatedRightly`, expected to fail). A stall that lets several through passes for a thin link.
