# A loss just before a keyframe that is no IDR picture was shown

**Found by** an independent test of the connectors. Pictures were lost just before a refresh began, an open group's intra picture, or a CRA picture. Up to 81 of 700 frames were garbled.

**Cause.** No keyframe's numbers or references were checked. But only an IDR picture starts them anew, and a refresh or a leading picture is built on what came before.

**Fix.** They are checked, and the keyframe begins the mending. One whose number is 0 is believed unless there is a gap, since some encoders start anew there.

**Test.** `TestALossJustBeforeAKeyframeThatIsNoIDRPictureIsFound`.

**Cost.** Such a loss withholds one more interval.
