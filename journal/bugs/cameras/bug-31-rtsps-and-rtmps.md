# Bug 31, in part: `rtsps://` and `rtmps://` hid their delay

Found by the review of the viewer and the audit of tests and documents.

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

**`http://`, `https://` and `tcp://`** were not tapped: over 500 ms each way, a picture passed for fresh. The tap is now ffmpeg's proxy (`tap/http.go`), so redirects and playlists pass it too.
It hands the server the request that ffmpeg would have sent directly. We had thought that a digest's signature forbade that, but ffmpeg signs only the path.

The connection's own round trip ends at the nearest proxy, and the time to the first answer may be a camera's time to start. If they differ by over 30 ms, `OPTIONS *` is timed on a second connection.
That comes after the stream has begun, since an earlier one ended `ffmpeg -listen 1`. If it is refused or left waiting, the connection's figure stands. Bare TCP has only that one.

The cost: such a source's round trip counts. A server that is slow to start, and also drops any second caller unheard, looks like a far one behind a proxy, and its start-up counts as well.
`TestTheLinkOfAnyURLIsCounted/http`, `TestAWebSourceIsReadAndTimed` and `TestABareTCPSourceIsTimed` fail without the fix. Also `TestALinkIsToldFromACameraThatIsSlowToStart`.

**Faults of that fix,** found by trying to break it.
- OpenSSL hangs up on `OPTIONS *` without a word, so a slow handshake counted as link. A call in which nothing is said now tells that from a proxy's hanging up (`TestALinkIsToldFromACameraThatIsSlowToStart`).
  A camera that drops even that one is the same as a proxy to us: `TestTheStartOfACameraThatDropsASecondCallerIsNotTakenForItsLink` is expected to fail.
- Anybody on the machine could use the proxy, fill it with idle calls, or have a near server's round trip taken for the source's. ffmpeg now has a password for it, and no server is passed a proxy's
  (`TestAStrangerCanNeitherUseTheTapNorFillIt`). If `http_proxy` has a password of its own the tap asks for none, since ffmpeg answers only one challenge.
  Every 64 idle calls still kept ffmpeg waiting for 5 s. The oldest now gives way (`TestNoNumberOfIdleCallsKeepsFFmpegWaiting`).
- `HTTP_PROXY` overruled `http_proxy`, and `no_proxy` was not read as ffmpeg reads it (`TestTheOperatorsProxyIsChosenAsFFmpegWould`).

**`udp://`.** Nothing goes back over it, so its link was not counted. The tap now takes a unicast source's port, passes the packets on to ffmpeg, and times their sender as traceroute does its last hop (`tap/udp.go`):
three empty datagrams to port 33434, a second apart, which a host refuses. That takes no privilege, as a ping may. Pictures wait for the first answer for up to 1.5 s.
`TestTheLinkOfAUDPSourceThatSendsDirectlyIsCounted` fails without it, and `TestAUDPSenderIsTimedIfItAnswersAndShownIfItDoesNot` guards the other side.

Two faults were found by trying to break that. A URL with `localaddr`, `localport`, `sources` or `block` went past the tap, which now heeds those itself (`TestATapPassesOnlyWhatAUDPSourcesOptionsAdmit`, `TestATapBindsAsAUDPSourcesOptionsSay`).
And a stray host that was heard first, and sent once a second, was timed in the sender's place. The one that sends by far the most now is (`TestAStrayHostIsNotTakenForAUDPSourcesSender`).
The tap costs no packets: of 16,000 in bursts of 2,000 on a busy machine, ffmpeg got 13,795 alone and 14,562 through it, and all with `buffer_size=4194304`.

**What is left.** A probe times only the way to the last box that passed the packets on, if that answers at all. Behind it, a far source sends the same as a near one that started later.
`TestTheLinkOfAnyURLIsCounted/udp` has such a box, and is expected to fail. So does one that answers nothing at all.
Multicast, the other options and a firewall that passes only pings [were mended later](udp-sources-that-went-past-the-tap.md). So [were `rtp://`, `rist://` and a `tcp://` that listens](links-of-rtp-rist-and-tcp-callers.md).
