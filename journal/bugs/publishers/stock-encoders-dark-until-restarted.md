# Stock encoders that were dark until they were restarted

**Found by** a reading of the known issues. The first two were then shown on the real programs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Pion, with both ends stopped by turns in its handshake: no frame. Now 418 of 480 | The handshake stood for its round trip for good | The relay sends ICE checks until one is answered within 50 ms, and dates the first check by the kernel | `TestAPublishersRoundTripIsTimedAgainAfterAHandshakeThatWasHeldUp`, `TestAHandshakeThatWasHeldUpIsOutlivedThoughNothingIsRepeated` |
| ffmpeg 9, whose time of day alone was set forward by 3 s: no frame after. Now all | Its reports' timestamps follow that clock, and so owned up to a delay. Set back, they denied a true one | A step that moves both of a report's times, and no frame, is taken off | `TestATimeOfDayThatIsSetNeitherAddsToAnEncodersAgeNorTakesFromIt` |
| A clock that was set as a backlog was thrown away | It passed for a pause of ours | In our pause, a report's timestamp gains too | `TestAnEncoderWhoseTimeOfDayIsSetAsItCatchesUpIsNotDark` |
| One that was still catching up was said to send nothing | Each frame was the quickest yet, so no backlog stood | What it has made up is given as its backlog | `TestAnEncoderThatIsStillCatchingUpIsSaidToBeBehind` |

**Cost.** A publisher that is over 50 ms away gets a check every 6 s.

**What is left.** An encoder that answers neither checks nor requests for packets cannot be timed again. If ffmpeg's clock is set while it is behind, it sends just what it would in a pause of our machine.
Intra-refresh by WHIP has no fix in a relay: a viewer must start at a keyframe, the encoder makes none, and a relay decodes nothing.
