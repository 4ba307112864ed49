# The history called a base layer good

**Found by** the outside check, once. It lasted a second, at a join to a camera that had rested.

**Cause.** By reading: a feed does not count a higher layer that is live and has yet to have a rate, so it calls its own the best. It has not been seen again on real processes, so that this was the cause is not proved.

**Fix.** Operators' samples say "starting" while the camera offers a higher layer.

**Tests.** `TestABaseLayerIsNotTheBestWhileAHigherOneWakes`.

**Cost, and what is left.** The viewer itself is still told "best" in that moment.

## The viewer's own reason

A reader of the manual then saw `watch` print layer 0 beside "the camera's best picture", in its first second. The feed now says "starting" too while a higher layer is live.
`TestAViewerIsNotToldThatItHasTheBestWhileAHigherLayerHasYetToHaveARate` fails without that, which also confirms the cause above. The operators' rule stays, since it reads the ladder at the moment of the sample.
