# A download gave up in an outage, and the relays were blamed for the store

**Found by** an independent test of the pages.

**How it showed.** With all relays stopped for 5 s, a download dropped what it had. With a store that hung or refused writes, the page said "No relay answers", and a new page showed nothing for 15 s. Recordings, pressed within 5 s of the death of the page's relay, led to the browser's error page.

**Cause.** `get` tried each relay once, and took every broken or silent answer for a dead relay. The link named whichever relay had last answered a poll.

**Fix.** After a failure, `get` asks that relay something that needs no store, and names the store if it answers. If none does, a download keeps its bytes and tries for a minute. A new page says that it is asking the store. The link asks for a living relay when it is pressed.

**Test.** `TestADownloadOutlastsAnOutageAndAStoresFaultIsNotBlamedOnTheRelays` and `TestRecordingsAreFollowedToALivingRelayJustAfterThePagesOwnHasDied`.

**Cost.** Following Recordings takes one round trip more.
