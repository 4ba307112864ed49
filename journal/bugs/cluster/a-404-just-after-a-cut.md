# A relay that had just been cut off answered 404 for a camera that it had sent away

Found by a tester of the relays.

**How it showed.** For up to a second after its cameras had fled, it said that nobody was publishing them. Later in a cut, each side said so of the other's.

**The cause.** It knew of the cut a second before it missed the Bus, and meanwhile trusted its directory.

**The fix.** A relay that is cut off, and has not heard the Bus since, trusts it no more than one without NATS. And while any peer is unreached, a 404 says that it speaks only for the relays that can be reached, since a dead one looks the same.

**The test.** `TestARelayThatHasJustBeenCutOffDoesNotSayThatACameraIsMissing` fails without it.

**The cost.** A list in that second waits for peers that do not answer.
