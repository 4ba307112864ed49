# AV1's keyframes were judged by their sequence header

**Found by:** a review against the specification.

**How it showed.** By reading: over RTP, a unit that repeats the header could begin a piece or a clip that no decoder plays, and a stream with layers was dropped whole.

**Cause.** The library takes any sequence header for a keyframe, and refuses an OBU's extension.

**Fix.** The recorder's reader of OBUs has moved to package ingest, which reads the frame's own type.

**Tests.** `TestAnAV1UnitIsAKeyframeOnlyByItsFrame`.

**Cost.** None.
