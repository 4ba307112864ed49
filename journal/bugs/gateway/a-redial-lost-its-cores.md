# On a full gateway, a pilot who called again lost the picture

**Found by** an independent test of the connectors. Waiting cameras took its cores, and its viewer had no frame in 25 s.

**Cause.** Cores belonged to a call, and a new call asks for them only once it has settled.

**Fix.** They are kept for the camera for 10 s.

**Tests.** `TestAPilotWhoCallsAgainKeepsItsCoresAndItsPast`.

**Cost, and what is left.** After a watched flight ends, a waiting camera waits 10 s longer.
