# Turning to another camera lost the sharp still that was being saved

Found by an independent test of the inspector's page.

**How it showed.** On 500 kbps, hold a frame, press S and choose another camera. The file was of 320x180, under the sharp one's name, and mostly with no message. S during Sharpen fetched the still twice, and Save twice gave two files.

**The cause.** The download asked its player for a session at each step, and a player that was removed or paused threw. The fallback was saved, and its message was in the element that had gone.

**The fix.** A download keeps its own camera and token. Once its player has stopped watching that camera, it asks the relays that the player knew for the rest, with no session. A fallback has `_as_shown` in its name. Requests for one frame that overlap share one fetch and one file.

To keep the old player running until the still had come was rejected: two base layers leave 500 kbps nothing to send it in.

**The test.** `TestAStillThatIsOnItsWayIsNeitherLostNorClaimedOfAnotherFrame`.

**The cost.** That rest is not paced, so on a thin link the next camera's picture can wait for it.
