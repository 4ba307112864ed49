# Frames had the wrong layer's number around a change

Found by an independent test of the core.

**How it showed.** On a WebSocket with 2% loss, 83 frames in 258 changes had another `Frame.Layer` than their bytes.

**The cause.** The label came from Pongs, and any packet that arrived after one was taken for the new layer's. A Pong on one connection overtakes video that TCP holds up on another.

**The fix.** A frame has the rank that its keyframe's packets carry. A keyframe that parity rebuilds whole had none, so parity carries the rank of the first packet that it covers, in a byte that was padding. Pongs are used only where no rank came.

**The test.** `TestAFrameHasItsKeyframesLayerWheneverThePongsCome`.

**The cost.** None on the wire. The reports of the 158 small scenarios are unchanged. A keyframe that restarts a picture is still refused when Pongs disagree with it, though its rank would do.
