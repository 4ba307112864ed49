# Bug 31, in part: `rtsps://` and `rtmps://` hid their delay

**How it showed.** Inside TLS, a camera that owned up to 1 s was shown, 1.07 s old as 75 ms; and RTMP over a link of 100 ms each way, 139 ms as 48.

**The cause.** Those URLs went straight to ffmpeg, since the tap could not overhear them.

**The fix.** The tap ends the TLS (`tap/tls.go`), and ffmpeg speaks in the clear to it on loopback. `--source-clock` takes `rtsps://` too. Like ffmpeg 5.1, the tap checks no certificate and takes old versions of TLS.
An RTSP redirect also led ffmpeg past the tap. The agent now follows it itself, up to four times.

**The cost.** Such a source's round trip now counts toward its age, so one that is 340 ms away and back is late.

**The tests.** `TestTLSHidesNoDelay` and `TestARedirectHidesNoDelay` fail without the fix. Also `TestARedirectLeadsOnlyToRTSPAndNotForEver`.

**RTSP that is pushed over UDP** went past the tap too: a source that owned up to 1 s was shown, 1.09 s old as 103 ms. The tap now takes the UDP ports that ffmpeg had, from 5000, and passes the video on to ffmpeg's, now from 15000 (`tap/rtsp_udp.go`).
Such a source now waits for its first report like any other. `TestUDPHidesNoDelayOfAPushedRTSPSource` fails without that.
Those ports took video and reports from any host. Once a datagram has come from the host that called, others are now dropped (`TestAStrangersDatagramsAreNotTakenForAnRTSPSources`).
ffmpeg's own ports still take video from any host, so a firewall should keep those from 15000 closed.

**What is left.** The link of other URLs is not counted. `TestTheLinkOfAnyURLIsCounted` shows it, and is expected to fail.

- Over `udp://` nothing goes back, so a far source sends the same as a near one that started later. No fix is possible.
- For `http://` we tried two ways, and each would darken healthy cameras. A second connection, only to time it, ended `ffmpeg -listen 1`, which serves one client.
  Given the tap as its proxy, ffmpeg asks for `GET http://camera:80/video`, a form that a small camera need not know, and that cannot be rewritten under a digest's signature.
  Linux's own figure for ffmpeg's socket has not been tried. It would end at the nearest proxy.
