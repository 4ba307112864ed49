# A complete list lacked a camera that was failing over

**Found by** an independent test of the core. Asked as its camera hung up, a relay gave an empty list that was complete, in 21 of 24 failovers.

**Cause.** The list joined the relay's own cameras as of now with its peers' as of a beat ago.

**Fix.** A camera whose claim is withdrawn while it is sending is listed as expected for 5 s. To keep the claim itself would have sent viewers to a relay with no video, and changed every failover.

**Tests.** `TestACameraBetweenTwoClaimsIsStillListed`.

**Cost, and what is left.** A camera that is switched off stays listed for about 5 s.
