# Bare MJPEG of under 50 kB/s never had a picture

Found by a tester.

**How it showed.** In a pipe or over HTTP, it was started again every 20 s.

**The cause.** ffmpeg reads a megabyte before it believes in that format, and the watchdog came first.

**The fix.** When such a source has given no first picture, the next ffmpeg guesses from 64 kB. Both of the tester's kinds then had a picture after about 25 s.

**The test.** `TestThinBareMJPEGIsRecognised`.

**The cost.** Each connection still spends 20 s on its first try. A pipe or a web server that is silent from the start is logged after 40 s, and not 20. A bare stream that resumes between keyframes during the second try can take one more.
