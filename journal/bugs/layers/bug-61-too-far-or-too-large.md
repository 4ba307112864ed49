# A far viewer is dark, and a large keyframe keeps a layer away (open)

Found by the search in simulation.

**How it shows.** At 170 ms one way a viewer has no picture without `--max-asymmetry`. At 10 frames a second a middle keyframe of 60 kB takes 320 ms of a link that fits the layer, and the viewer stays on base.

**Why no fix can keep `fresh`.** Without a common clock or a stated asymmetry, all of a round trip may lie in the video's direction, so a frame cannot be shown to be on time. And a keyframe that cannot cross within 400 ms is late whoever sends it.

**Tests.** `TestThePromisesHoldWhereABugIsKnown`: `far-and-dark` and `large-keyframes`, expected to fail.
