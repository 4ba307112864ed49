# A camera's pause passed for room on a crowd's link

**Found by** rerunning [the case of a pause that puts a thin link on the top layer](../layers/pause-puts-thin-link-on-top.md). With that cause mended, four runs of five still failed. A log of the selector showed all three layers live, and a target that the viewer's crowd had raised: both viewers had one address.

**Cause.** While no layer is live, a feed sends no padding. A ramp that the pause had cut short was still read, and had not filled the link. That passed for room for the layer that the viewer was on trial for.

**Fix.** A viewer gives up its sweep when the camera stops.

**Tests.** `TestARampThatACamerasPauseCutShortProvesNoRoom`.

**Cost.** A climb waits for the next ramp, 4.7 s later.
