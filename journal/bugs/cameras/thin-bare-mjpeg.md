# Bare MJPEG of under 50 kB/s never had a picture

Found by a tester.

**How it showed.** In a pipe or over HTTP, it was started again every 20 s.

**The cause.** ffmpeg reads a megabyte before it believes in that format, and the watchdog came first.

**The fix.** When such a source has given no first picture, the next ffmpeg guesses from 64 kB. Both of the tester's kinds then had a picture after about 25 s.

**The test.** `TestThinBareMJPEGIsRecognised`.

**The cost.** Each connection still spends 20 s on its first try. A pipe or a web server that is silent from the start is logged after 40 s, and not 20. A bare stream that resumes between keyframes during the second try can take one more.

## Thin bare H.265 that is joined in mid-stream

Found by a tester, and still open. In a pipe, with a keyframe every 20 s, it showed nothing in 90 s, before this fix and after. Bare H.264 took 52 s with a keyframe every 15 s, and about 30 s with one every 8 s.

**The cause,** as far as it is known. ffmpeg knows such a stream only by a keyframe's parameter sets, and looks for them only each time that it has read twice as much. In a thin stream the watchdog can come between the keyframe and the next look,
and what had been read goes with that ffmpeg. The second try gives up after 64 kB, which seldom hold a keyframe.

`TestThinBareH265ThatIsJoinedMidwayIsShownFromItsNextKeyframe` is expected to fail. It shows a keyframe that waits for the next look, and passes if enough follows it; it does not wait for the watchdog.
No fix was tried. The agent could tell the codec from the first bytes, and name it to ffmpeg.
