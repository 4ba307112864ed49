# A search by camera joined two visits

**Found by** an independent test of the core. Once a relay had been added, 4 s on a camera, 20 s on another and 4 s back were one viewing of 29 s, mostly "not known".

**Cause.** Such a search did not fetch other cameras. It cut at a hole only if no relay had a gap then, and a new relay has one for all the past.

**Fix.** It asks again for the players whose viewings have time with no record, on any camera (`server/hops.go`).

**Test.** `TestASearchByCameraSeesAHopThoughSomeRelaysRecordIsLacking`.

**Cost.** One more question to each relay for each hundred such players. Beyond the thousand with most such time, it stays "not known".
