# Clients took their tokens to a web server that had a relay's old address

Found by a tester of the lists across a cut, on real processes.

**How it showed.** `--peers` named an address at which some other web server now answered. Every list named it as `unreached`, and `watch` asked it with the viewer's token.

**Cause.** Whatever did not answer as a relay might be one beyond a cut. One that was never heard must be named too, since it may have been cut off from the start.

**Fix.** A relay asks each address that it would name for `/api/cameras`, with no token, and all of `--peers` when it starts (`server/stranger.go`). It leaves out one that answers 404, or 200 with no list.

**Cost.** A request every 2 s to each peer that is unreached.

**Test.** `TestAListDoesNotSendClientsToAnotherWebServer` (`internal/server`). On real processes the stranger no longer got the viewer's token with a list.

## Routes, and servers that refuse

Found by the same tester. Routes end with the peers that are gone or were never heard, so a publisher took its token there for a standby. And a stranger that answered 403 stayed in lists for good.

**Fix.** Whatever answers, and neither as a relay nor as a proxy in trouble (5xx, 407, 408, 429), is a stranger (`whip/identify.go`). Every peer that is not heard is looked at, even one that said goodbye.
The loops leave strangers out of routes, listings and redirects, until a relay is heard from there (`relay/stranger.go`). The Go client looks for itself before it asks for a list, and sends its token only to what answers as a relay. For the page, a browser's preflight does much the same.

**Cost.** A round trip more for a list beyond a cut. While NATS is away, a refused request to each peer every 30 s. A gateway that refuses requests without a token in its own words hides its relay from clients, while that relay is neither heard nor reached.

**Tests.** `TestARouteDoesNotSendAPublisherToAnotherWebServer`, `TestAListDoesNotSendClientsToAWebServerThatRefusesTheRelay`, `TestNoClientIsSentToAStrangerThatHasADeadRelaysAddress` and `TestAListTakesNoTokenToAnotherWebServer`.
On real processes the stranger got the publisher's token before, and no client's now.

**Still open.** This guards against an accident, and not against a server that poses as a relay. Only a certificate does that.

- A route still names a stranger that is silent to the relay or answers 5xx, since a relay beyond a cut looks the same (`TestARouteDoesNotSendAPublisherToAWebServerThatOnlyFails`, expected to fail), and one that has yet to be looked at.
  A client also remembers relays from earlier routes (`TestAClientThatKnewADeadRelayTakesNoTokenToItsAddress`, expected to fail). It could look before each offer, but that would add a round trip to every failover, and was not tried.
  Nor would it be whole: an address can change hands between a look and the offer.
- The relay's own offers and questions go to those too. [A stranger that has been found gets none](credentials-to-a-stranger.md).
