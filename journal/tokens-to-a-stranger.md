# Clients took their tokens to a web server that had a relay's old address

Found by a tester of the lists across a cut, on real processes.

**How it showed.** `--peers` named an address at which some other web server now answered. Every list named it as `unreached`, and `watch` asked it with the viewer's token.

**Cause.** Whatever did not answer as a relay might be one beyond a cut. One that was never heard must be named too, since it may have been cut off from the start.

**Fix.** A relay asks each address that it would name for `/api/cameras`, with no token, and all of `--peers` when it starts (`server/stranger.go`). It leaves out one that answers 404, or 200 with no list.

**Cost.** A request every 2 s to each peer that is unreached.

**Test.** `TestAListDoesNotSendClientsToAnotherWebServer` (`internal/server`). On real processes the stranger no longer got the viewer's token with a list.

**Still open.** This guards against an accident, and not against a server that poses as a relay.

- A stranger is named until it has been looked at, and for good if it is silent to the relay or answers otherwise, as a proxy before a relay might (`TestAListDoesNotSendClientsToAWebServerThatRefusesTheRelay`).
- Routes end with the peers that are gone or were never heard, so a client of a small cluster can take its token there for a standby, as a publisher did in the same run (`TestARouteDoesNotSendAPublisherToAnotherWebServer`). Leaving strangers out of routes was not tried.
- The relay's own offers and questions go there too, with the cluster's credentials for them.
