# A relay that had lost only NATS hid its cameras, and their rivals

Found by a tester of the relays, on real processes.

**How it showed.** One relay of four lost NATS, or two NATS servers lost each other, while all relays still reached each other. For as long as that lasted:

- a second publisher of a name, on the other side, did not take over. Each side showed its own (3 runs of 3 with a stock first publisher, and 2 of 2 with NATS split);
- the other side left that relay's cameras out of `/api/cameras`, and gave plain players 404 for those that began on it.

**Cause.** All that makes up for a lost Bus waited for a relay to hear no peer at all. One that heard some took the rest for dead. But they answered as neighbours, so no publisher was sent to look either.

**Fix.** A peer that is gone from the Bus and yet answers is *astray* (`relay/astray.go`). Each relay keeps a session to every peer that is gone, to know which are, and does not forget one that answers.
Those are asked about a publisher that has begun or come back since they were last heard, or was once displaced; for a camera that is missing; and for their cameras when somebody wants the list.
One that is just back from a cut or a pause has 1.5 s to be heard on the Bus first, so ordinary faults cost no more pulls.

**Cost.** A dead peer is dialled every 5 s: for ten minutes, or for ever if `--peers` names it. One that is astray gets five Pings a second from each loop of each relay.
While any is, a plain player gets 201 and no picture for a camera that nobody publishes, as it does while NATS is down. A dead relay's cameras can be listed 2 s longer.

**Tests.** `TestANewPublisherIsComparedWithThatOfARelayThatHasLostOnlyTheBus` and `TestTheCamerasOfARelayThatHasLostOnlyTheBusAreListedAndFound` (`internal/relay`),
`TestTheCamerasOfARelayThatAloneHasNoNATSAreListed` (`internal/server`), and `TestAPublisherThatBeginsBeyondASplitOfTheBusHasTheName` (`lab/sim`, 30 seeds by hand) fail without it.
On real processes every viewer had the later publisher about 1 s after its start, and every relay listed both cameras.

**Before it is gone.** That takes 2.5 beats, and the next beat: up to 3.5 s, in which a camera that began on it got 404 elsewhere. A peer that is a quarter of a beat late is now [doubted](lists-across-a-cut.md) (`TestACameraThatBeginsJustAsItsRelayLosesTheBusGetsNo404`).
So for some 2 s after any relay dies, a plain player gets 201 for a camera that nobody publishes, and a list may take a second.

**Still open.** Lists lack the camera until that beat is missed (`TestACameraThatBeginsBeforeItsRelayHasMissedABeatIsListed`), and a takeover still waits until the peer is gone. [A 404 now asks every peer first](a-camera-between-two-claims.md).

**A fault of the fix,** found by a tester of it. A relay's second address, such as its old `--url`, is never heard on NATS and yet answers. So it was astray for good: no relay said 404, and lists gave that address first.
A relay now asks such a peer for its name (`server/alias.go`), which takes a second or two. `TestAnotherNameForARelayIsNotTakenForOneThatHasLostNATS` fails without that.

Another tester found that this wrote off a relay that had never had NATS, and was known only by such an address. So the name that it gives must be a known one (`TestARelayWithoutNATSThatIsKnownOnlyByAnotherNameIsStillAsked`).
