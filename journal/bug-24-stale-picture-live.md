# Bug 24: a stale picture was LIVE

**How it showed.** On a link that let only keyframes through, a picture stayed green until it was 1.3 s old. After a camera had skipped, a real stop stayed in colour for up to 1 s, and so did a lone first frame.
While a portal kept its page busy, a stopped picture stayed LIVE for as long. Plain WHEP took 1.3 s to mark a stop. A portal got no `stopped` event when it changed camera or paused.

**The causes.** A slow camera is allowed its own interval, and the player was too ready to believe that it had one: the gap before a keyframe counted, so did one long gap, and an unknown rate counted as the slowest.
The badge and the grey were the page's alone. Plain WHEP allowed every source a second.

**The fix.**

- A camera is slow only when two intervals in a row, each ending in a frame that depends on the one before, are over 100 ms (`internal/player/cadence.go`). A break of 10 s in the timestamps forgets that. Every other picture has 250 ms, less 10 for the page's timer.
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

**What is left.** A slow camera's picture is LIVE past 400 ms, by its interval, as `docs/player.md` says: it is the newest that exists, and no link could do better. A camera that skips twice running looks the same, and asking for more intervals would only move that.
One that pauses for over 250 ms more than once a second, after four or more short intervals or for over three times its median long one, counts as a picture that keeps stopping, and stays grey.
With frames 125, 125 and 500 ms apart it was shown before this fix. `TestACameraThatPausesEverySecondIsNotGrey` is expected to fail.
On a busy page the figures beside the badge stand still, and a plain picture (which is never LIVE) is not marked. Nor is one whose page and worker are both held up.
Only the compositor runs then. An animation that the page restarts at each frame could cover the picture, but it would cover every healthy one on a busy page too.
Three more tests are expected to fail: `TestACameraThatSkipsTwiceRunningIsNotLivePastTheDeadline`, `TestAPlainPictureThatStopsWhileThePageIsBusyIsMarked` and `TestAPictureThatStopsWhileThePageAndItsWorkerAreBothHeldIsMarked`.
