# A layer's first keyframe stood for its rate, for good

**Found by** the first runs of `lab/encoder/tight`. A viewer on a clean link of 1,600 kbps stayed on the base layer for all of 140 s, in five runs of six with H.264, and in two of twelve with VP8. It had joined as the camera started.

**A wrong guess** was that it shared an address with a viewer on 400 kbps. A log showed that the two had been told apart after 22 s, and that its middle layer still needed 2.17 Mbps.

**Cause.** A layer's first reading is of its keyframe alone: 17 kB in 67 ms. A viewer keeps the last rate that it saw for as long as the layer leaves some unused, since a still scene may move again.
x264 keeps a sixth under its declared rate, so it always leaves some unused, and the first reading was never let go. A resting layer of VP8 can do the same.

**Fix.** A reading that is not good to 5% lapses after 3 s, unless later ones bear it out (`bwe/ladder.go`). To keep no such reading at all mended it too, but changed the first seconds of six scenarios that did not have the bug.

**Test.** `TestALayersFirstKeyframeIsNotTakenForItsRateForGood`. On the real programs the viewer then had its layer within 14 s in all twelve runs with H.264, and in five of six with VP8. The sixth took 22 s, which was not traced.

**Cost.** If a scene comes to rest in a layer's first two seconds, the viewer then goes by the camera's own figure alone.
