# A valid frame ended a recording

Found by the review of the viewer.

**How it showed.** x264 with `slice-max-size` cuts a keyframe into over 50 NAL units. Relays and browsers take those, but `watch --save` stopped: "NALU count (70) exceeds maximum allowed (50)".

**Cause.** The library that split the frame has that limit.

**Fix.** We split it ourselves. Two other valid frames ended a recording, and no longer do:

- a first keyframe whose SPS the library cannot parse. The file then declares no size, and the player finds it in the stream;
- the first frame in another codec, after a camera's restart. A file holds one codec, so `flight.mkv` now goes on in `flight-2.mkv`, or the next name that is free.

**Cost.** A recording may now be several files.

**What is left.** A pipe has no next file, so a change of codec still ends `--save -`, with a message. What was written before it is whole. `TestARecordingToAPipeOutlivesAChangeOfCodec` is expected to fail.
We tried a second Matroska document on the same pipe. ffmpeg 5.1 gives its H.264 to the VP8 decoder, shows no more frames, and reads on for as long as the pipe is open. That would pass the test,
but turn an end that a script can restart into a picture that stays frozen. A track for each codec does the same: of 500 frames, ffmpeg reads the 250 of one track. Only transcoding would carry such a reader across.

**Tests.** `TestAnH264FrameOfManySlicesIsSaved`, which also decodes the file, `TestAnSPSThatWeCannotReadIsLeftToThePlayer`, `TestARecordingGoesOnInAnotherFileWhenTheCodecChanges`.
