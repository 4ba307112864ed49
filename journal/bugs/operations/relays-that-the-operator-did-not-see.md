# The operator's API left out relays without a word

Found by a tester of the operator's tools.

**How it showed.** With one of three relays paused, `/api/cluster` listed two, both well. With NATS down it listed one relay, no camera and no viewer, while video flowed.

**Cause.** It asked only the relays that had been heard in the last 2.5 s, and those in `--peers`.

**Fix.** It asks all that the relay remembers. One that does not answer has an `error`, unless it had said that it was draining.

**Cost.** For ten minutes after a relay has gone, an answer can take a second.

**Tests.** `TestAnOperatorSeesARelayThatHasDiedButNotOneThatHasLeft` and `TestAnOperatorSeesTheWholeClusterWithoutNATS`.

**A fault of the fix,** found by a tester of it. A relay whose `--url` had changed was asked at both addresses, and it and its viewers were counted twice. Reports now count once for the address that they state (`TestARelayThatAnswersAtTwoAddressesIsCountedOnce`).
