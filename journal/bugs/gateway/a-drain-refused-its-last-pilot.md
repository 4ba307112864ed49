# A draining gateway refused its last pilot's new call

**Found by** two independent tests.

**How it showed.** The only pilot of a draining gateway called again after 1 s, and the gateway had exited.

**Cause.** A drain ended as soon as no call was open, though a place is kept for 10 s.

**Fix.** The process that has the ports stays for those 10 s, within `--drain-for`.

**Test.** New rows of `TestADrainEndsWithItsLastPilotOrItsTime`.

**Cost.** SIGTERM takes up to 10 s longer if a pilot has just left.
