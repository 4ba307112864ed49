# A page sent its token to whatever took its relay's port

Found by a review of the security page.

**How it showed.** On `http://`, a server that took the port before the page had been refused there was sent the token.

**Cause.** The page asked for `/api/proof` only after a refusal, and a port can change hands with none.

**Fix.** It asks before every request or session that takes a token to `http://`. The list of vacated addresses is gone.

**Tests.** The last in `web/test/token.test.js`.

**Cost.** A round trip and a request more for each, on `http://` with a token only.

## A server that poses as a relay

The page took any answer with a `relay` and a `signature`. This was held to have no fix, since a lone relay has no secret, and since an impostor serves the page itself at a reload. But a relay can keep a key, and a page that is left open, as on a wall, gave its token away with nobody there to reload.

| Option | Outcome |
|---|---|
| The relay proves itself by the token, or by its issuer's key | It holds only the public half, which is no secret |
| The page learns the answer to a secret challenge in advance | A signature would not do as that answer, behind a balancer or in a change of the secret. Chosen for pages with no WebCrypto, with keyed digests instead |
| Ed25519 in the module, or from a library | Such a page loads no module, and the scripts have no bundler |
| Go clients hold a lone relay to a key too | A camera that nobody attends would stay dark after the relay lost its disk |
| **The page checks each signature, and holds an address to its first key** | Chosen |

**Fix.** `proof.js` follows the Go client's rules: a fresh challenge, endorsements, and no other relay's name at an address that has been a relay's own. The page and its worker tell each other what they learn, or the worker's first WebSocket would be a first contact. A relay with no secret keeps one in `proof.key`, and signs with it when a page asks.

A page that comes by `http://` from another machine has no WebCrypto. With each challenge it sends the next, and keeps the relay's digests of that. An impostor has not seen the word, and cannot work its digest out. If it asks another relay, the digest says that the address was not that one's own.

**Faults of the fix,** found by an independent test of it. A relay that the page did not ask while the secret was changed was a stranger afterwards, and so was a lone relay that was given a secret. Addresses that have had a key in common now share their keys, a page with no WebCrypto asks its idle relays during a change, and `proof.key` endorses a first secret.
Another test found that a page with no WebCrypto refused its relay after a rollback, since that gave no digests. It now learns the next signature too. Behind one `http://` balancer, such a page still refuses the other relays that are not yet upgraded, and asks again. A lone relay's rollback needs a reload.

**Tests.** `TestAPageWithNoWebCryptoTellsItsRelayFromAnImpostor`. `token.test.js` has six impostors, and `worker.test.js` one. `TestThePageTellsItsLoneRelayFromAnotherOnTheSamePort` puts a second real relay on the port, under Chromium.

**Cost.** After a lone relay has lost its state directory, or a cluster's secret has been replaced all at once, open pages on `http://` say so and need a reload.

**What has no fix.** A first contact. A reload, at which the other server supplies the script, and so can read the tab's storage or ask for the token. An address that changes hands in the round trip after its proof, since a page cannot choose its connection. And a relay with neither a secret nor a disk is, after a restart, no different from an impostor.
