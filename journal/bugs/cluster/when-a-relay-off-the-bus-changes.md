# A relay off NATS: a camera that returned there was slow, and its return to NATS hid cameras

Found by a tester of the fix in [a-relay-off-the-bus.md](a-relay-off-the-bus.md), on real processes.

**How it showed.**

1. A camera that had been off for 45 s, and came back on a relay that had lost only NATS, was dark for up to 5.2 s (over 2 s in 7 of 12 returns).
2. When NATS came back to that relay, or it woke from a pause, its cameras got 404 and left the list for about 2 s.
3. At each such change, cameras that had died there long before were listed again for up to 4 s.

**Causes and fixes.**

1. Peers that are astray were asked only with a camera's sweeps, which slow to one in 5 s. They are now also asked between those, every 400 ms (`searchAstray`). Many missing cameras take turns.
2. A peer stopped being astray at its first beat, up to five before its roster, and for 1.5 s after a pause. One that has been astray is now asked, whenever it answers, until its roster comes (`untold`).
   A roster in the first beat does not count. While it did, one healing of five still had the 404, probably from an old roster that had waited in a socket.
   One of fifteen then had it 13 s after the healing, which fits the kernel's retries on the connection that was given up. Such a connection is now reset, and its unsent data dropped (`bus/dial.go`). After that none of 25 had it; the old roster itself was not captured.
3. What a peer said of its cameras corrected one list and was not kept. The claims that it denies are now dropped (`Narrow`), and it is asked though nobody wants a list.

**Cost.** While a peer is astray, and for some six beats after: an offer to it every 400 ms for each missing camera that is wanted, and a request every 2 s from each relay.
For those beats too, a plain player gets 201 and not 404 for a camera that nobody publishes. No message on NATS changes.

**Tests.** `TestACameraThatIsLongMissingIsStillSoughtOnARelayThatHasLostOnlyTheBus`, `TestARelayThatWasAstrayIsAskedUntilItsRosterComes` and `TestAClaimThatARelayOffTheBusHasDeniedIsForgotten` (`internal/relay`), and `TestAConnectionThatIsGivenUpDeliversNothingLater` (`internal/server/bus`).
On real processes six returns of six had a picture within 1.4 s, and a long-dead camera was not listed again at a pause, kill, restart or healing.

**As it wakes from a pause.** A relay that is paused is taken for dead until it is next dialled, so its cameras got 404 for up to 1.3 s after it woke. Nothing at the others shows that it has.
So a 404 now first asks the peers that are taken for dead, over HTTP, and one that has the camera is dialled at once (`server/lastcall.go`). Lists name such a relay as `unreached` for 3.5 s more, since its cameras may be dialling it again.

That costs a 404 up to 0.5 s while a peer is silent, or 1 s among many. The tests are `TestACameraOnAPeerThatIsTakenForDeadGetsNo404` (`internal/server`) and `TestAListNamesARelayOffTheBusForAWhileAfterItWakes`.
On real processes, 4 pauses of 4, of 3.5 s, had a 404 before, and none now. Of 4 pauses of 8 s, which the encoder's session did not outlive, one had a 404 at the instant of waking. No list was short.
