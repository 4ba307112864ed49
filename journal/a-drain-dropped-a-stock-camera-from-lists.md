# A drain dropped a stock encoder's camera from complete lists

**Found by** an independent test of the core. For about a second after nearly every drain, complete lists lacked the camera, though its spare was sending.

**Cause.** The encoder dials again, and its new relay calls it idle until its first picture. Idleness is meant to cancel what a standby expects. It also cancelled [the five seconds](a-list-lacked-a-moving-camera.md) for which a withdrawn claim is listed.

**Fix.** A claim that was just withdrawn outweighs idleness.

**Test.** `TestACameraBetweenTwoClaimsIsListedThoughItsNextSessionIsIdle`.

**Cost.** A camera that comes back with no picture is listed for those five seconds, as one is that does not come back.
