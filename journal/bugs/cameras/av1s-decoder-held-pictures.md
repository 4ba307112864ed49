# AV1's decoder held a picture for each thread

**Found by** an independent test of the connectors, as a lead. At eight frames a second on three cores, frames reached the viewer 366 ms old. On five, none did.

**Cause.** dav1d decodes several pictures at once by default.

**Fix.** It is asked for low delay. The same frames were then 146 ms old.

**Test.** `TestAV1sDecoderHoldsNoPictureBack`.

**Cost.** Its threads share only one picture's work. That was not measured.
