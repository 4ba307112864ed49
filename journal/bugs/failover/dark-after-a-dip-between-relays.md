# After a dip between two relays, viewers were dark for up to 30 s more

Found by a developer, with the generated bad spells.

**How it showed.** In [bad spells](../../decisions/lab/recovery.md). The backbone was fine again, and the relay went on saying that the camera's pictures were too old.

**The cause.** It had measured so in the dip, and stopped its viewers' video. They then wanted no layer, so nothing more was pulled or measured until the reading lapsed.

**The fix.** A viewer whose source is late goes on wanting the lowest layer. If the reading is past the whole deadline, it asks for a keyframe every 3 s.

**The cost.** That layer crosses the backbone, and has those keyframes, while nobody there can be shown it.

**The test.** `TestThePictureIsBackAtOnceAfterADipBetweenRelays`: under 5 s, where it was 23 to 28 s on five seeds of six.
