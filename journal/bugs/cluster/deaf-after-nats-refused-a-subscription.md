# Relays stayed deaf after NATS had refused their subscriptions

Found by a tester.

**How it showed.** A wrong `subscribe` permission was loaded into NATS, and mended by a reload 5 s later. After 40 s all three relays were still isolated, though connected.

**The cause.** The server drops a subscription that it refuses, and the client repeats them only at a reconnection.

**The fix.** A relay makes all its subscriptions anew 3 s after a refusal, by permission or by their number, for as long as any is refused. It keeps its connection, so what it may still publish gets through. The tester's three relays then came back.

**The test.** `TestASubscriptionThatWasDeniedIsMadeAgain`.

**The cost.** While one subject is refused, messages to the others that are on their way at each renewal are lost. The refusal is logged once a minute, and not for each subject.
