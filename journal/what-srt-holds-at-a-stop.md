# A stop lost what had reached the machine

**Found** by reading the code, and then shown on real processes.

**How it showed.** With an SRT latency of 3 s, SIGTERM cost the last 3 s. After a pause of 2 s and SIGTERM, an agent had 127 of 150 frames by RTMP, 123 by RTSP, and a gateway 90. Each exited with 0.

**Cause.** Sockets, decoders and the recorder all ended with the program's context.

**Fix.** A stop first finishes each of them (`intake.go`). SRT tells its sender at once, and then hands on what it holds: to wait first would only lose what was sent meanwhile. Any other stream is read until it no longer comes faster than it was filmed. That one rule covers TLS, pipes and the sockets that libraries keep to themselves. An ffmpeg that reads its own source runs until it has waited for more, and a few further pictures have pushed out those inside it.

**Tests.** `TestWhatSRTHoldsWhenWeStopIsRead`, `TestWhatTheKernelHoldsAtAStopIsRecorded`, `TestWhatWaitsForADecoderAtAStopIsRecorded`.

**Cost, and what is left.** A stop takes 0.4 s more, or SRT's latency. If a source that ffmpeg opens itself has fallen silent, ffmpeg cannot know that its last one or two pictures have ended, and they are not kept.
