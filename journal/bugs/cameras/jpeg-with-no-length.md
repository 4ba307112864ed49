# Slow MJPEG with no lengths was older than was said

**Found by** a later independent test of the connectors. At two pictures a second, frames of 751 ms were given as 365.

**Cause.** ffmpeg ends such a part only at the next boundary, and at most 100 ms of that wait was counted.

**Fix.** The tap notes whether the first part has a Content-Length. If not, the whole wait counts.

**Tests.** `TestJPEGWithNoLengthIsChargedItsWaitForTheNext`.

**Cost, and what is left.** Such a camera is withheld below about three pictures a second. Reading the parts ourselves would remove the wait, and was not built.
