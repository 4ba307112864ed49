# Quick hops left seats behind

Found by a tester of the core.

**How it showed.** One Go viewer that hopped every 150 ms held all of a relay's 8 seats, and a newcomer waited 5 to 7 s.

**Cause.** A relay seats a viewer as it answers. A hop gave up the offer while that answer was on its way, so the client never learnt what to hang up, and the seat was kept for 10 s.

**Fix.** A viewer's offer that has been written is waited for until it is 500 ms old, and then hung up (`whip/linger.go`). The page does the same. The same hops now hold one seat, and the newcomer has a picture in 0.6 s.

**Cost.** Closing a viewer can take 500 ms longer. An answer that takes longer than that, or a client that dies, still leaves its seat for 10 s.

**Test.** `TestAViewersOfferThatIsGivenUpAsItIsAnsweredCanBeHungUp`, and `web/test/peer.test.js`.
