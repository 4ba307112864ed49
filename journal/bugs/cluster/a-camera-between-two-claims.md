# A camera that moved got 404, or was left out of lists

Found by the check of the promises from outside, and by a tester of the relays.

**How it showed.** On three real relays, each asked twenty times a second. When a camera's relay was killed and started again at once, all three answered 404 for up to 0.3 s.
Without NATS, a relay's list lacked a camera for up to 1.8 s in 4 faults of 11. And for 1.25 s after one relay had lost NATS, the others answered 404 for a camera that began on it.

**Cause.** A relay claims a camera at its first video. The restarted relay's empty roster withdrew the old claim before that, so for an instant there was none. Without NATS, a canvass that fell into such a gap was kept for 2 s,
and a peer's answer was itself up to 0.5 s old. A 404 asked only the peers that were taken for dead.

**Fix.** A relay's answer is fresh, and also names the cameras that stand by on it or have just moved there, unless their own relay says that they send nothing (`relay/witness.go`).
A 404 first asks every peer that is heard too (`server/lastcall.go`). What that finds excuses only the one camera.
Lists add those cameras while NATS is away, and for 5 s after a relay that starts or drains has withdrawn a camera's only claim. While a peer is mute they keep what the canvass before had, for a camera that flees before it has a standby.

**Tests.** `TestACameraThatIsFailingOverIsListedAndGetsNo404`, `TestWithoutNATSACameraThatMovesStaysListed`, `TestWithoutNATSACameraIsNotDroppedAsSoonAsItsRelayIsSilent` and `TestACameraThatBeginsBeforeItsRelayHasMissedABeatGetsNo404` fail without it.
`TestAStandbyDoesNotListACameraThatSendsNoVideo` guards the other side. On real processes there was then no false 404 and no short list in 8 quick restarts, nor in 11 faults with NATS and 11 without.

**Cost.** A true 404 takes a round trip to the furthest peer (136 ms for 48, with 40 ms between any two), and 0.5 s if one is silent. A relay that is asked without pause for missing cameras asks each peer ten times a second, and above ten peers less often, down to twice from fifty. Its 404s then wait for up to 0.5 s more.
While lists are made by asking, a camera that has ended stays in them for 2 s, and for 5 s if a peer is mute. One that sends nothing can be listed for some seconds after it moves.

**A tester of the fix** found two faults in it. While one relay was off the bus, the others listed cameras that sent no video, because those stood by on it and their own relay was not asked. A list now asks every peer for its idle cameras meanwhile, at most every 2 s.
And an offer that waited for its 404 held a place of its token's, so that a live camera could get 429. It now waits with none.
`TestACameraWithNoVideoIsNotListedForStandingByOnARelayThatIsOffTheBus` and `TestAnOfferThatWaitsForIts404HoldsNoPlaceOfItsTokens` fail without those mends.

**A tester of that mend** found that it also asked peers that were taken for dead. With one relay off the bus and another silent, a list took 1 s every 3 s, for as long as that lasted.
Those that the list names as `unreached` are now left out: `TestAListDoesNotWaitForTheIdleCamerasOfARelayThatIsTakenForDead`. Lists still wait until the silence is noticed.

## Still open

- A camera that has no session on this side of a cut gets 404 (`TestACameraThatIsWhollyBeyondACutGetsNo404`, expected to fail). No fix is possible: a relay that is cut off with a live camera, and one that died with its camera,
  send the others just the same, which is nothing. A 503 or a redirect would be given in both cases, so a missing camera would get no 404 for as long as any relay was dead. The 404 says that it speaks only for the relays that can be reached, and a list names the rest.
- For 1.25 s after a relay has lost NATS, lists lack a camera that begins on it. Every list would have to ask every peer, in a healthy cluster too. [It now does](every-list-asks.md), up to 65 relays.
- An older relay does not name its idle cameras, so during an upgrade without NATS the newer ones can list them. That was noticed while the mend above was made. It was never mended: its test was withdrawn, since it takes a relay from before `244ad1e0`.
  No fix was tried. An older relay's answer is the same for a camera that is idle and for one that is leaving it, and to drop both would bring back the short lists.

The last of those tests has since been deleted. Every version that can be upgraded in turn names its idle cameras.
