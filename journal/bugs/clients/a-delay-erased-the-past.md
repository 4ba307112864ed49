# Choosing a delayed picture erased the last 30 s

Found by an independent test of the inspector's page.

**How it showed.** When a camera died, the page offered "Watch up to 3.0 s delayed". Pressing it erased the last frame and the 30 s before, which are what an inspector needs after a crash.

**The cause.** A change of `delay` made a new watch, with a new canvas and replay buffer. The offer went only by the picture's age.

**The fix.** The worker joins again under the same screen and buffer, so the button, the key and the attribute all keep the past, whether the picture moves or not. Frames that were dated for the old delay are not drawn. No delay is offered while no relay answers, or the camera is absent.

**The test.** `TestAChangeOfDelayKeepsThePastOfAPictureThatHasStopped`. `TestAnInspectorChoosesADelayedPictureAndItIsNeverCalledLive` required the picture to be gone after a return to live; it requires it to be kept, and stopped.
