# A main publisher that was too late kept its spare dark

**Found by** an independent test of the core. A main's pictures were withheld as late, and viewers had none though a healthy spare was sending.

**Cause.** A late source counts as sending, so that viewers find it and are told why. That also kept it the name.

**Fix.** One that has sent no timely video for 1.5 s is marked as withheld, in word between relays too, and ranks below any that is not. It does not yield for good, so it has the name again with its next picture.

**Test.** `TestASpareStepsInWhileTheMainIsTooLateToSend`.

**Cost, and what is left.** While the spare is shown, nobody can choose the main's delayed picture. A late stock WHIP encoder goes on sending, and so keeps the name.
