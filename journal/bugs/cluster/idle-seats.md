# A nearly full cluster refused newcomers while seats were idle

Found by the check on real processes.

**How it showed.** Four relays of 8 seats, as real processes, went through six faults and a rolling upgrade with 23 viewers. Then 11 more came. In three runs 30, 31 and 31 seats were filled.
Those left out were told "this relay is full" for as long as the runs lasted.

**Cause.** They had been given one relay's address, and each lost a race for a seat at the relay that it was sent to. From then on a viewer insists, and a relay that is insisted on named no other.
So it went round the one or two that it knew for ever. The standbys on the relay with the idle seats had nothing to do with it. Scenarios did not show it, because their viewers are given every relay.

**Fix.** A relay that refuses a steered viewer because it is full, short of CPU or shutting down names one that has a seat. Clients already took up a relay so named, if it was new to them.

**Cost.** One more field in a 503. A viewer that knows that relay does as before.

**Test.** `TestViewersThatWereGivenOneRelayFillEverySeat`: 18 of its 20 seeds fail without the fix.

**What the fix broke.** The log leaves out redirects, and knew them by their naming a relay. So these refusals were no longer logged. `TestARefusalThatNamesARelayWithASeatIsLogged`.
