# A drain dropped a stock encoder's camera from complete lists

**Found by** an independent test of the core. For about a second after nearly every drain, complete lists lacked the camera, though its spare was sending.

**Cause.** Such an encoder cannot be handed over, so its relay exits without withdrawing the claim. Once that relay refused a call, it counted as having no cameras, without [the five seconds](a-list-lacked-a-moving-camera.md) for which a withdrawn claim is listed. Besides, the encoder's next relay calls it idle until its first picture, which would have cancelled those. That was the first guess, and mending it alone changed nothing: 11 lists of 230 were short.

**Fix.** That relay's claims count as just withdrawn, and such a claim outweighs idleness. No list was then short.

**Its twin,** found by a test of that fix. A relay that was killed, and back after 2 to 3 s, withdrew claims that no longer counted as recent. They are now listed until five seconds after the first beat that it missed.

**Tests.** `TestACameraIsListedForFiveSecondsHoweverSoonItsRelayIsBackWithoutIt`, `TestACameraThatARelayHadToItsEndIsListedAsOneBetweenTwoClaims`, `TestACameraBetweenTwoClaimsIsListedThoughItsNextSessionIsIdle`.

**Cost.** A camera that comes back with no picture is listed for those five seconds, as one is that does not come back.
