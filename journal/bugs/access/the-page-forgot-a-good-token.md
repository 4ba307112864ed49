# The browser's player forgot a good token for one that came too soon

Found by an independent test, as [the Go client's mistake](renew-forgot-a-good-token.md) in another place.

**How it showed.** A portal set a token whose key reached the relays 16 s later. Two relays restarted meanwhile, and the player was denied for good, with its past erased.

**The cause.** A new token replaced the only one that offers showed.

**The fix.** The player keeps up to eight earlier tokens. An offer or a WebSocket that is denied tries each in turn, and its session is then shown the newest until that is taken.

**The tests.** `TestAPlayerFallsBackOnItsEarlierToken`, and "an offer whose token is denied falls back" in `web/test/peer.test.js`.

**What is left.** A change of camera starts with the newest token alone, and so does a sharp still.
