# No gate ran the default layers

**Found by** a review of the tests. The survey and nearly all scenarios had 30 frames a second on every layer, from an ideal encoder. The agent sends 15 on the lower two.

**Fix.** `detail-libvpx` and `detail-x264` are recordings of our encoders with the default layers. The populations `shipped-*` are the survey's with those cameras, and `make test-survey` holds three of them to `scenarios/shipped.limits`.
The crowds are left out of the gate, since ten seeds would take 12 minutes of CPU.

**Tests.** `TestAShippedCaseHasTheDefaultLayersAndOneOfOurEncoders`, and `TestThePromisesHoldThroughFaultsWithTheCamerasThatWeShip`.
That one's three scenarios, and `only-tcp-faults.yaml`, broke no promise on seeds 1 to 8 with either encoder, and froze within 0.1 points of the ideal cameras.

**What it showed.** With the mended VP8, 10.0% of links, 5.0% of faults and 2.5% of cameras break a promise, for 10.5%, 4.3% and 2.3% with ideal cameras. The real programs showed more than the gate: [freezes on clean links](../cameras/vp8-froze-clean-links.md), and [a viewer who never climbed](../layers/a-first-keyframe-stood-for-the-rate.md).
A replay begins in the middle of a recording and is scaled to its layer's rate, so it lacks x264's unused sixth.

**Cost.** About 10 minutes of CPU in `make test`.
