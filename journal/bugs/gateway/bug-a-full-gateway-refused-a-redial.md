# A full gateway refused an unwatched pilot's next call

Found by an independent test of the clients.

**How it showed.** One inspector's viewing made a gateway full. Another pilot's encoder restarted, and called again 0.5 s after its connection had closed. It was refused for as long as the inspector watched, so the rest of its flight was not recorded.

**Cause.** A camera was known as a former caller only by the decoding cores that were kept for it. One that nobody watches has none.

**Fix.** For 10 s any camera that has left is let in again, unless reading the pilots alone takes all the cores.

**Tests.** `TestAFullGatewayLetsAnUnwatchedPilotCallAgain`, `TestAnUnwatchedPilotsPlaceIsKeptOnlyForAWhileAndIfItCanBeRead`.

**Cost.** If a newcomer has taken its place meanwhile, the gateway has one pilot more than it would have admitted.
