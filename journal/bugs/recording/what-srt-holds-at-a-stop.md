# A stop lost what had reached the machine

**Found** by reading the code, and then shown on real processes.

**How it showed.** With an SRT latency of 3 s, SIGTERM cost the last 3 s. After a pause of 2 s and SIGTERM, an agent had 127 of 150 frames by RTMP, 123 by RTSP, and a gateway 90. Each exited with 0.

**Cause.** Sockets, decoders and the recorder all ended with the program's context.

**Fix.** A stop first finishes each of them (`intake.go`). SRT tells its sender at once, and then hands on what it holds: to wait first would only lose what was sent meanwhile. Any other stream is read until it no longer comes faster than it was filmed. That one rule covers TLS, pipes and the sockets that libraries keep to themselves. Where ffmpeg reads the format, the stream is ended between two pictures, and ffmpeg runs to its end. At first it only ran until it seemed to wait. A silent source's last two pictures then stayed inside it, and on a busy machine up to 40.

**Tests.** `TestWhatSRTHoldsWhenWeStopIsRead`, `TestWhatTheKernelHoldsAtAStopIsRecorded`, `TestWhatWaitsForADecoderAtAStopIsRecorded`, `TestTheLastPicturesOfASilentSourceAreRecordedAtAStop`.

**Cost, and what is left.** A stop takes 0.4 s more, or SRT's latency. If a URL such as `ftp://` has fallen silent, its last one or two pictures are still not kept, though [a playlist's](a-playlists-dead-decoder.md) are. ffmpeg holds those connections itself.
