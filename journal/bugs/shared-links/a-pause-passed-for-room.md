# A camera's pause passed for room on a crowd's link

**Found by** rerunning [the case of a pause that puts a thin link on the top layer](../layers/pause-puts-thin-link-on-top.md). With that cause mended, four runs of five still failed. A log of the selector showed all three layers live, and a target that the viewer's crowd had raised: both viewers had one address.

**Cause.** While no layer is live, a feed sends no padding. A ramp that the pause had cut short was still read, and had not filled the link. That passed for room for the layer that the viewer was on trial for.

**Fix.** A viewer gives up its sweep when the camera stops.

**Tests.** `TestARampThatACamerasPauseCutShortProvesNoRoom`.

**Cost.** A climb waits for the next ramp, 4.7 s later.

**Figures.** With two thin links and a wide one, a thin one was put on the top layer in 16 of 40 runs of two minutes, and now in 1. With other seeds and starts it was 150 of 300, and now none. To give up only a sweep that should be padding left 9 of the 40, and to give up one that is planned just after a pause gained nothing.

**Still open.** The first case still failed in two runs of seven on the real programs, on a busy host. In a logged run, the thin viewer had padded only as far as its own layer, the wide one had read 12.8 Mbps, and their group then gave both the top layer with no trial. A member's own link should prove a climb until the group is known to share one. That changes every crowd's packets, and was not tried. `TestAThinLinkIsNotAllottedWhatAWideOneAtItsAddressHasProved` is marked as a known bug.
