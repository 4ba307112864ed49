# An inspector's page that was opened before any camera knew only its own relay

Found by a tester.

**How it showed.** Its relay was drained, and a camera began on another. The page said that there was no answer until its own relay was back.

**The cause.** It learnt of relays only from the cameras in its list.

**The fix.** While the list is empty it asks `/api/relays`. In the tester's two cases the picture came within 2.5 s of starting the camera.

**The test.** `TestAPageThatIsOpenedBeforeAnyCameraOutlivesItsRelay`, in Chromium.

**The cost.** One more small request a second while no camera is listed. That list has relays that are down, and a silent one takes the page 4 s to pass.
