# A gateway did not start while its disk was stalled

**Found by:** an independent test of recording, as a lead.

**How it showed.** By reading: the check of `--record`'s directory had no deadline, so no pilot could be watched.

**Cause.** Only an agent's start had one.

**Fix.** It waits 5 s, says so, and goes on.

**Tests.** `TestAFleetStartsThoughItsDiskHasStalled`.

**Cost.** A mistake that shows only later is in the log and the exit status.
