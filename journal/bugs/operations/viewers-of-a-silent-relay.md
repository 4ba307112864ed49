# The list of viewers hid a silent relay's

**Found by** two independent tests. Ada watched on a relay that was cut off, and `/api/viewers` answered just as if she did not.

**Cause.** It dropped the relays' errors.

**Fix.** It and `/api/cluster` have `complete`, `unreached` and `knows_all`. The list also names the edges that may have viewers.

**Tests.** `TestTheListOfViewersNamesARelayThatItLacks`.
