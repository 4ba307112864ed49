# Viewers of withheld pictures were told that nothing was coming

**Found by** an independent test. A pilot with a keyframe every 10 s skipped one picture. For the 9 s that the gateway withheld the next ones, viewers and the operator read "nothing is coming from the camera".

**Cause.** The doubt was only logged. The relay saw a camera that had fallen silent.

**Fix.** The agent and the gateway set `doubted` in the Ladder's `source`, at once. Relays and edges pass it on and keep the camera's name, as for a late source, and give viewers reason 20.

The other option was to call such a source late, which needs no new reason. Earlier clients would then blame the timestamps, viewers would try a delayed picture in vain, and a webhook would say `camera.late`. With the new number, an earlier relay ignores the field and says what it said before, and an earlier client says that it does not know the reason.

**Tests.** `TestViewersAreToldThatDoubtedPicturesAreWithheld`, `TestAGatewayTellsTheRelayWhileItWithholdsPicturesAfterALoss`, `TestTheRelayIsToldAtOnceWhenPicturesAreDoubtedAndWhenTheyAreWholeAgain`. On the real programs, all 18 dark seconds of the first case now have the true reason.

**Cost.** One field and one reason in the protocol.
