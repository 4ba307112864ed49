# Clients that were given a balancer or an alias

Found by a tester of the operator's tools.

## They were not handed over

**How it showed.** With two relays, and clients that were given any name but a relay's `--url`, 11 of 12 drains after the first ran to their limit of 25 s. WebSocket viewers then froze for 0.7 s.

**The cause.** While one relay was away, a client put its standby on the name that it was given, and kept it there. It named that address in its Standing and Handover, and no relay knew it.

**The fix.** A relay says its name as it accepts a session. A client tells and compares by that name, and drops a standby that proves to be on its active relay.
It goes on dialling the address that worked: a lone relay in a container calls itself `localhost`, which for the client is a stranger.

**The tests.** `TestClientsThatKnowTheRelaysByOtherNamesAreHandedOver`, `TestAPageThatKnowsTheRelaysByOtherNamesIsHandedOver` and `TestAnotherNameForTheActiveRelayIsNoStandby` fail without it.
The tester's 8 drains took 1.9 to 4.2 s.

**The cost.** One header, and 400 bytes of the module. An older client, or a standby on an older relay, is as before. Two relays that wrongly have one `--url` are taken for one.

## Their sessions were not renewed

**How it showed.** 4 of 30 viewers said that they had renewed, and lost their sessions when the old token expired.

**The cause.** The balancer sent the `PATCH` to another relay, whose 404 means that the session has ended. A `DELETE` went astray too.

**The fix.** A session's key has a mark, made with the cluster's secret, by which a peer knows whose it is and passes the request on. That mends the page, older clients and stock ones alike.
It first looks, with no token, whether a relay still answers at that address.

**The test.** `TestASessionIsRenewedAndEndedAtAnyRelay` fails without it. None of the tester's 18 viewers lost its session.

**The cost.** Two requests between relays for each that went astray. A relay passes on 30 a second, after 600, so that nobody can use up its allowance at its peers.
Whoever has had a session can use those up, and others then get 503 and must try again. An older relay neither marks nor passes on.

**A tester of the fix** used up that allowance with no token, by ending dead sessions again and again. Renewals with a good token now have one of their own (`TestRequestsWithNoTokenDoNotUseUpWhatRenewalsMayHavePassedOn`).
They also saw, once, a relay with no `--peers` answer 404 for a peer's session in its first 1.3 s. That has no test.
