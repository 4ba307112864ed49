# Bug 31, in part: `rtsps://` and `rtmps://` hid their delay

**How it showed.** Inside TLS, a camera that owned up to 1 s was shown, 1.07 s old as 75 ms; and RTMP over a link of 100 ms each way, 139 ms as 48.

**The cause.** Those URLs went straight to ffmpeg, since the tap could not overhear them.

**The fix.** The tap ends the TLS (`tap/tls.go`), and ffmpeg speaks in the clear to it on loopback. `--source-clock` takes `rtsps://` too. Like ffmpeg 5.1, the tap checks no certificate and takes old versions of TLS.
An RTSP redirect also led ffmpeg past the tap. The agent now follows it itself, up to four times.

**The cost.** Such a source's round trip now counts toward its age, so one that is 340 ms away and back is late.

**The tests.** `TestTLSHidesNoDelay` and `TestARedirectHidesNoDelay` fail without the fix. Also `TestARedirectLeadsOnlyToRTSPAndNotForEver`.

**What is left.** Other URLs, such as `http://` and `udp://`, are still not overheard, nor are the reports of RTSP that is pushed over UDP.
