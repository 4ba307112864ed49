# Cameras were denied after a restart of their relays

**Found by** an independent test of the operator's tools. For about a second after all relays were killed and started, complete lists were empty and offers got 404, while the cameras dialled again.

**Cause.** A camera was denied when every member said that it had none, which all did.

**Fix.** Relays save the names of the live cameras. After a start those get 503, and lists are incomplete, until each is back or the relay has been ready for 5 s (`cluster/awaited.go`). A peer that has been up for longer ends the wait for all but the relay's own.

To list them would have shown yesterday's cameras as live. To doubt every name after every start needs no disk, but makes a new cluster say that it does not know what it does.

**Tests.** `TestNoCameraIsDeniedWhileItMayBeDiallingRelaysThatHaveRestarted`, `TestAListIsCompleteAsSoonAsTheAwaitedAreBack`, `TestARelayThatRestartsAloneAwaitsItsOwnCamerasAndSaysSo`. On real processes 3 restarts of 3 denied a camera before, and none after.

**Cost, and what is left.** The members' file is written whenever a camera comes or goes, at most twice a second. Relays that all come back with empty disks are a new cluster, and await nothing.
