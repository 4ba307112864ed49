# A far viewer keeps trying a layer that freezes it (open)

Found by the check on real processes.

**How it shows.** On real processes with `--max-asymmetry 2` and no fault, viewers at a round trip of 440 ms froze twice for 0.6 s every 18 s. The relay switched up, no frame of the new layer was shown, and it switched back a round trip later.

**Cause.** Not traced. The layer's keyframe seems to be in time by the relay's reckoning, and just late by the viewer's. The simulator shows it only on a link with jitter.

**Fix.** None has been tried.

**Test.** `TestAFarViewerDoesNotClimbToALayerThatFreezesIt`, expected to fail: 5 of its 20 seeds do.
