# The agent said that pictures were sent, and reached no relay

**How it showed.** With the media port blocked, the agent's log said "the source's pictures are sent", and nothing else for 45 s.

**The causes.**

- That line is the verdict on the source's age, and took no account of relays.
- "Not connected" was logged when a publisher's figures changed, and they never did. A race gives up its oldest dial after about 3 s, and the shell times a dial out after 10 s, so no refusal was recorded.
- A relay that fell silent, with no other to go to, counted as connected until its consent lapsed after 30 s.

**The fix.** Once dials have come to nothing for 2 s, the dialler says how far the furthest has got: no connection, no answer, nothing from the media port, or no end to DTLS. A publisher gives that as its `Problem`, and names no relay
that has left a Ping unanswered for 2.5 s. The verdict "sent" waits until a relay is reached. "Withheld" does not wait, since it is true either way.

A gateway has no publisher until a pilot calls and a relay has told it what is revoked, and its first request for that took 10 s to fail. So it also warns when none of those has been answered for 3 s.

To shorten the shell's timeout was not tried: far and thin links need the time, and it would change when every client dials.

**Measured** on the real agent: the warning came 3.2 s after its start with the port blocked, and 3.1 s after its only relay was paused.

**Tests.** `TestAPublisherThatReachesNoRelaySaysWhyWithinFiveSeconds`, `TestAGatewayWithNoPilotSaysThatItReachesNoRelayBeforeAnyRequestTimesOut` and `TestTheLogSaysThatPicturesAreSentOnlyOnceARelayIsReached`.
