# The page called a small picture sharp

Found by an independent test of the inspector's page.

**How it showed.** Hold, press E, and step back during the fetch: "Shown at 1280x720, the camera's own size" stood over a frame of 320x180. It also stayed for 8 s over whatever frame was stepped to afterwards.

**The cause.** The message described the still, and never looked at which frame was held.

**The fix.** `Stills` is told of each frame that is held. It says "Shown" only of that one, and takes it back at a step or a return.

**The test.** `TestAStillThatIsOnItsWayIsNeitherLostNorClaimedOfAnotherFrame`.
