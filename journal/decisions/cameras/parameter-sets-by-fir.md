# Parameter sets are asked for, and never lent across a loss

**The problem.** Some WHIP encoders send their SPS and PPS only when those change. The relay put the last ones that it had on each bare keyframe, and after a loss it [read that keyframe to its end](../../bugs/cameras/parameter-sets-that-were-lost.md) to see whether they still fitted.
Of 306 changes of x264's settings, 30 passed that reading wrongly, and the pictures were then garbled. No reading can find those, since they leave a valid stream.

| Option | Wrong pictures | After a loss |
|---|---|---|
| Lend, and read the keyframe (before) | 30 of 306 changes | Up to 11 ms of a relay's loop |
| Forget the sets at a loss, and send a PLI | none | Dark for good: a PLI brings a bare keyframe |
| **Forget them, and send a FIR** | none | GStreamer 1.22 is back with its next keyframe. An outage of 0.5 s cost 0.8 to 0.9 s of picture, in four trials |

A FIR asks for the parameter sets too (RFC 5104 §3.5.1). It goes in one datagram with the usual PLI, and only while an H.264 stream has no sets.
A FIR alone would be lost on the many programs that offer `ccm fir` by their library's default, and listen only for PLI.

**An encoder that ignores it.** Its session is ended after 12 s of requests, because a new session begins with new sets. That time counts only after a keyframe has come bare, since an encoder with a long interval may yet send them with its next. It does not count during an outage.

**What went.** The reading of keyframes and its ration, and the copies of packets with parameter sets. Those copies served sets that were passed over together with a hole, and a hole now ends them all.

**What it costs.** An encoder that neither repeats its sets nor obeys a FIR used to survive a loss, and is now dark until it dials again. OBS, ffmpeg and browsers repeat their sets.

**Our wrong guess.** We took GStreamer's defaults to send the sets once. Its x264enc repeats them, unless told `repeat-headers=0`, and with that it sends none at all until a FIR comes. Such a pipeline had never had a picture, and now has one.

**Tests.** `ingest/sets_test.go`, and with the real GStreamer `TestGStreamerIsAskedForItsParameterSetsAfterALoss` and `TestAnEncoderThatWillNotSendItsParameterSetsIsHungUpOn`.
