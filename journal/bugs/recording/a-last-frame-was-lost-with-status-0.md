# A flight's last frame was lost with exit status 0

**Found by** an independent test of the operator's tools.

**How it showed.** The disk stalled once it had 89 frames of 90. The agent was stopped, and exited with 0.

**Cause.** A frame that B-frames may follow waits for a second flush. It stopped counting as queued after the first, and an empty queue was taken to mean that all was written.

**Fix.** Frames that a cutter or the recount still holds count too.

**Test.** `TestARunFailsIfItsDiskStallsBeforeItsVeryLastFrame`.
