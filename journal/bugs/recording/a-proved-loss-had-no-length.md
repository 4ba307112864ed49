# A proved loss was listed with no length

**Found by** an independent test of cameras.

**How it showed.** For a connection's first 12 s only keyframes came, one a second. From the third on, each `loss` ended where it began, so 290 lost frames lay in no hole.

**Cause.** The median step of 1 s was taken for the camera's pace, though each of those steps spanned a loss.

**Fix.** Steps that span a loss are left out of the pace (`draft.withoutLosses`).

**Test.** `TestStepsThatSpanALossAreNotTakenForTheCamerasPace`.

**Cost.** None found.
