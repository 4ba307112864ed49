# Bug 24: a stale picture was LIVE

Found by the check in real Chromium and the review of the viewer.

**How it showed.** On a link that let only keyframes through, a picture stayed green until it was 1.3 s old. After a camera had skipped, a real stop stayed in colour for up to 1 s, and so did a lone first frame.
While a portal kept its page busy, a stopped picture stayed LIVE for as long. Plain WHEP took 1.3 s to mark a stop. A portal got no `stopped` event when it changed camera or paused.

**The causes.** A slow camera is allowed its own interval, and the player was too ready to believe that it had one: the gap before a keyframe counted, so did one long gap, and an unknown rate counted as the slowest.
The badge and the grey were the page's alone. Plain WHEP allowed every source a second.

**The fix.**

- A camera is slow only when two intervals in a row, each ending in a frame that depends on the one before, are over 100 ms (`internal/clients/player/cadence.go`). A break of 10 s in the timestamps forgets that. Every other picture has 250 ms, less 10 for the page's timer.
- The worker greys its own canvas at the stop, and covers the badge with a small canvas of its own (`signs.js`). It keeps the frame in colour for a still.
- Plain WHEP watches its `video` element's count of frames (`motion.js`).
- A restart sends `stopped`.

**The cost.** A camera of under four frames a second is marked as stopped twice as it joins, and is live from its third frame. One that sends only keyframes gets no allowance, since a viewer cannot tell it from a link that loses all else.
A plain picture is now marked in a hitch of about 200 ms.

**Tests.** In virtual time: `TestLoneKeyframesAreNotLivePastTheDeadline`, `TestAStopSoonAfterALoneFirstKeyframeIsMarkedInTime`, `TestALoneFirstFrameIsMarkedInTime`, `TestAStopIsMarkedIn250msThoughTheCameraHasLatelySkipped`, `TestOnlyConsecutiveFramesShowThatACameraIsSlow`.
In Chromium: `TestLoneKeyframesAreEachMarkedAsStopped`, `TestAPictureThatStopsWhileThePageIsBusyIsMarked` (which reads the compositor's pixels), `TestAPlainPictureThatStopsIsMarkedInTime`, `TestAPortalIsToldWhenAPictureIsLiveNoLonger`.

`TestHowLongAPictureMovesAndIsLiveIfNoFrameFollows` wanted no stop at all from a slow camera. No player can give that and also mark a lone first frame in time. It now wants exactly two, before the third frame, and none after.

The page's tests allowed 400 ms for the promise of 250 (bug 68). They still bound the real time so, and now also look at the badge from a timer of 250 ms, whose order among the page's own a busy machine does not change.

**What attacks on the fix found.**

- A slow camera whose frames are uneven, such as 200 and 400 ms apart, was now dark for good: it was allowed only the shorter of two intervals. It is allowed one that it has taken twice among its last eight long ones, up to double their median,
  and four long ones with single short ones between also show that it is slow. That keeps it in colour, and does not lengthen LIVE. Plain WHEP has the same rule. `TestASlowCameraWhoseFramesAreUnevenDoesNotStop`, `motion.test.js`.
- One whose frames come in bursts, such as 100, 100 and 300 ms apart, was still dark. Up to three short intervals now keep the allowance, if the long one after them brings the rate under ten frames a second.
  Such a camera's stop is marked later, as any slow one's is, and LIVE still ends by the deadline. Plain WHEP sees only arrivals, which a network bunches too, so it is marked in each such gap.
  `TestASlowCameraWhoseFramesComeInBurstsIsNotGrey`, `TestBurstsDoNotExcuseAQuickCamerasStop`.
- After two skips, a camera kept 1.5 s of allowance for as long as every other interval was over 100 ms. `TestSkipsDoNotExcuseAStopForLong`.
- The worker's timer did not count a sleep, so on a busy page a slow camera's picture stayed LIVE after one. It now looks at the wall clock every 50 ms. `TestTheWorkerMarksASlowCamerasPictureAsSoonAsItsComputerWakes`.
- Firefox's count of a stream's frames is always zero, so its plain picture still took a second. Its count of painted frames is used, unless that stands while frames are decoded, as it does out of sight. `motion.test.js`, and seen in Firefox.
- In a player 240 pixels wide, a caption lay over the badge. `TestNoCaptionCoversTheBadgeOfANarrowPlayer`.

**Skips and pauses.** A camera that skipped twice running passed for a slow one, and was LIVE until 1.36 s old. One with frames 125, 125 and 500 ms apart stayed grey. Both came of judging by two intervals.
No word from the relay would help: a frame that depends on the one before already proves that the camera made none between. What cannot be known is whether it will go on so. The player now keeps eleven intervals (`rhythm.go`).

- A rate counts only if it is also their median, in plain WHEP too. `TestACameraThatSkipsTwiceRunningIsNotLivePastTheDeadline`, `TestSkipsDoNotPassForASlowerRate`.
- A pause that has come three times, at least once a second and at under ten frames a second, keeps the picture in colour. It does not lengthen LIVE. `TestACameraThatPausesEverySecondIsNotGrey`, `TestAHabitOfPausingEndsWithThePauses`.
- A slow camera's other pauses are marked, but do not count as a picture that keeps stopping. `TestNoRhythmOfASlowCameraKeepsItGrey`.

Of 20,000 random rhythms of up to a second, at under ten frames a second, 4,466 stopped and now none does. Of 63,538 longer ones, 2,661 were mostly grey and now none is.
The cost: a quick camera that really drops to one frame a second, as some do at dusk, is marked four times and not twice, and is amber between its frames for about 4 s more (`TestACameraThatSlowsDownIsSoonLiveAgain`).

**Threads that are held up.** With both the page and its worker held, a stopped picture stayed LIVE. So did a plain one stay unmarked on a busy page.

- The worker starts a sentry, a thread that only paints a second set of signs (`sentry.js`). It covers the badge; the picture keeps its colour. `TestAPictureThatStopsWhileThePageAndItsWorkerAreBothHeldIsMarked`.
  An animation would have covered every healthy picture on a busy page, since a worker cannot put one off.
- A plain picture has no worker, so there it is an animation: the compositor shows MAY HAVE STOPPED unless the page puts it off at each frame (`doubt.js`). `TestAPlainPictureThatStopsWhileThePageIsBusyIsMarked`.
  The cost is that a healthy plain picture has that sign too, in colour, once its page has been busy for 200 ms.

On a real screen, in 30 holds each, the sign came within 255 ms in Chromium, and the plain one within 250 in Chromium and Firefox. Firefox showed the sentry's only once its canvases came straight from the page, and then in four holds of four.
Both tests now first require the screen to be free of any mark. They also keep a strip of the page changing, since a screencast delays or omits a small change.
`TestAPictureThatStopsWhileThePageIsBusyIsMarked` lacked that strip, and on overloaded cores failed 7 runs of 48. In five the last frame filmed had the sign and still its colour, and in two it had no sign. With a strip that began only after 4 s, one run of twelve saw the grey picture at just that moment, with the page still held: so the worker had painted it. With the strip, 36 of 36 pass.
Most likely the screencast left the frame out. But a strip also makes the compositor draw, so a canvas that Chromium had not presented would look the same. Only a real screen, with no strip and on busy cores, can decide.

**It was the screencast.** Each run below had a fresh Chromium with no GPU and no strip, on two cores that it shared with its relay, its camera and six busy loops. The real screen is Xvfb's own memory.

| what was read | runs | lacked the sign or the grey |
|---|--:|--:|
| a headless screencast, to show that this load brings the failure | 24 | 4, one with the badge still green |
| the real screen | 120 | 0 |
| both, of one browser at once: the screencast, 5.5 s after the stop | 36 | 7 |
| and the real screen, 1.5 s after it | 36 | 0 |

So in seven runs the screen had a mark that its own screencast never showed. In the 120, sign and grey were both read within 474 ms of closing the camera (median 407), which includes the starved reader's own time: it is no measure of the 250 ms.
Nothing in the player was changed. `TestAStopWhileThePageIsBusyIsMarkedOnARealScreen` stays, so that the strip can hide no later fault. A compositor with a GPU was not tried.

Two more faults showed later:

- Any error in the sentry, such as one player's canvas failing, made the worker stop telling it of frames. It then covered every healthy picture with NOT LIVE until the page was reloaded.
  Only a sentry that never started is given up now. `TestAnErrorInTheSentryDoesNotCoverHealthyPictures`.
- Both tests had been cut from 45 s of holds to three, and so passed signs that stop working after 20 s. They hold for 45 s again, which costs the suite about 75 s. They also fail signs that are missing, a second late, or always there.
  The strip is not what brings the sign: without it, a real screen showed the sentry's in ten holds of ten, and the plain one within 230 ms in fifteen of fifteen.

The module may also end a frame's time early. `TestAPictureThatIsCutShortIsMarkedAtOnce` holds that the worker and the page each mark it then.

**What is left.** A slow camera's picture is LIVE past 400 ms, by its interval, as `docs/player.md` says: it is the newest that exists, and no link could do better. A camera that skips six times running is such a one.
A camera of over ten frames a second that stops for 250 ms more than once a second stays grey, as any picture does that keeps stopping (`TestAQuickCameraThatKeepsPausingStaysGrey`), unless two of its pauses bring its last eleven intervals under that rate. If the browser's whole process is stopped, nothing in it can paint.
