# `rtp://`, `rist://` and a `tcp://` that listens went past the tap

Found by a developer. Trying it showed RIST's buffer.

**How it showed.** Over a link of 40 ms each way, ages were understated by 31 ms. RIST, as it comes, was shown 1,148 ms old as 118.

**The cause.** Those URLs went straight to ffmpeg. And librist holds every packet back for its buffer, a second unless the URL says otherwise.

**The fix.** `rtp://` is tapped as `udp://` is, and so is `rist://`, in both directions (`tap/rist.go`). RIST's buffer is read from the URL, and counts as SRT's latency does.
A caller over bare TCP is timed by the kernel's figure for its handshake, and off Linux by the probes. Over the same link, each age is now overstated by about 50 ms, as that of `udp://` is.

**The cost.** RIST is late unless its URL has `?buffer=100` or the like. The log says so, though viewers are told of SRT's latency. Its `miface` is refused.
The tap does not take RTCP's port, since a lone stream needs no reports. A `tcp://` caller now has 30 s to catch up, as others that push do.

**The tests.** `TestTheLinkOfATCPCallerAndOfRTPAndRISTIsTimed` and `TestWhatRISTHoldsBackIsCounted` fail without the fix.

**What is left.** As for `udp://`, a link counts only as far as a forwarder. ffmpeg's rarer schemes, such as `tls://`, `srtp://`, `udplite://` and `rtmpt://`, are still not tapped, and a link of 500 ms passed for none.
They are now refused unless `--source-delay` says what their link takes, which costs those who use them that flag. `TestTheLinkOfARareSchemeIsCounted` fails without that.
