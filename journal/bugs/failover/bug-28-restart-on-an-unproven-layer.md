# Bug 28: a restart on a layer that was forbidden, or not proven

Found by the search in simulation and the audit of tests and documents.

**How it showed.** A link fell while its only relay was away, and 44 s on the picture restarted on the old layer: `safe_restart` broke on 20 seeds of 20.
And by reading: if both Pongs around a keyframe were lost, the viewer judged it by the layer before.

**Causes, and fixes** (`viewer/proof.go`).
- The proof never aged. It now lapses after 20 s with no frame shown, which is before a changed link counts as steady. 0 seeds of 20 break.
  At first those 20 s left out a laptop's sleep, after which it is likeliest to be on another link. A sleep now counts, and so does a wall clock that is set forward.
- A keyframe's layer is known only from Pongs. If the newest named none, a keyframe that would restart the picture is dropped, and the next comes with Pongs of its own.
  A feed whose first keyframe went to an address that the viewer had left now announces it again; without that, `new-address-lost-keyframe.yaml` froze for 271 ms.
- A keyframe whose timestamp lay *behind* the last one shown passed for the very next frame, on any layer. That is half of all hops, restarts of a camera, and first pictures. It now counts as a restart.

**What it cost.** After 20 s in the dark a viewer starts on the base layer and climbs. Two lost Pongs cost a keyframe.

**Tests.** `TestARestartAfterALongAbsenceSuitsTheLinkAsItIs`, `TestAProofLapses`, `TestAProofLapsesInASleepToo`, `TestAPictureDoesNotRestartOnAKeyframeWhoseLayerIsUnknown`,
`TestWhetherAKeyframeRestartsThePictureDoesNotDependOnTheCamerasClock`.

**A climb with every Pong lost.** If a freeze on one relay ended in a climb's keyframe, and the Pongs that announced it were lost, it passed for the layer before.
But a keyframe states its picture's size. One that was not announced, and whose size is not that of the last, now counts as of an unknown layer (`playout/likeness.go`).
So a camera that changes its size in a freeze costs one more keyframe, which is announced. Nothing is added on the wire.
`TestAKeyframeThatEndsAFreezeDoesNotPassForTheLayerBefore`, `TestAKeyframeOfAnotherSizeIsDoubtedUnlessItWasAnnounced`.

**Layers of one size** looked alike to that rule. So a keyframe's packets now say its layer, in the byte of padding after the transport-wide sequence number (`wire.Header.Rank`).
No packet grows. A keyframe that says another layer than the Pongs did, or that parity has rebuilt whole, counts as of an unknown one. The size is used only with an older relay,
so a camera that resizes, or whose parameter set changes at every keyframe, no longer costs a keyframe.
`TestAClimbBetweenLayersOfOneSizeDoesNotPassForTheLayerBefore`, `TestAKeyframeSaysItsLayerToASteeredViewerAlone`, `TestARankTakesNoRoomAndMisleadsNoOtherReader`.
The first now gives a session packets. It used to give the rule two keyframes with no layer in them, which no fix could have told apart.
