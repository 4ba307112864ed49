# A slow camera was all holes

**Found by:** an independent test of recording.

**How it showed.** At one picture a second, each interval was a hole.

**Cause.** The step is learnt from three frames, but the false hole ended each piece at two.

**Fix.** A hole ends a piece only once its step is known.

**Tests.** `TestACameraOfOnePictureASecondHasNoHole`.

**Cost.** A frame still lasts 3 s at most.
