# After a restart of all, a complete list lacked a camera that only a peer's disk had

**Found by** the seeded test of restarts, on two of twelve fresh seeds (9001 and 9011). A relay had restarted while the camera's was cut off, and so had never heard of it. All were then killed.

**Cause.** A 404 heeded the cameras that peers await. A list heeded only the relay's own.

**Fix.** It is incomplete while a peer awaits one that nobody claims, or, just after a start, could not be asked (`cluster/catalogue.go`).

**Test.** `TestARelayWhoseDiskLacksACameraHeedsThePeerThatAwaitsIt`.

**Cost.** If a camera is switched off while its relay restarts, the others' lists are incomplete for those 5 s too.
