# A backlog that was paid by nobody

Found by a tester of frames' ages, on real processes. Both faults forgave a part of [a stock encoder's arrears](a-backlog-that-nats-did-not-tell-of.md), and each session passed the smaller debt on.

## At each redial

**How it showed.** An encoder that was 440 ms behind dialled one relay again and again. From the fifth time all its frames passed for fresh.

**The cause.** Until an echo comes the round trip is taken for 50 ms, and half of that is left out of the debt. When the real one proved to be 8 ms, the 21 ms that were due passed for noise.

**The fix** (`ingest/arrears.go`). Only the whole debt can be noise. Its figures are also rounded, no longer cut short. `TestDiallingAgainPaysNoDebt` fails without it.

## By slow word

**How it showed.** An encoder that was 3 s behind was shown as 65 ms old, on a relay that had been paused while it hung up elsewhere. A pause of NATS did the like, and relays 80 ms apart forgave that much at each move.

**The cause.** An account was dated by when it was read. A better date for the same account was dropped as no news.

**The fix** (`relay/arrears.go`, `server/audit.go`). An account has its maker's clock, so all those of one debt are dated by the quickest. An earlier date is kept, and charged even after the first frame.
What even the quickest took is estimated as half the least of the last eight round trips over HTTP, for which a relay asks every second any peer that has an encoder behind. Another 2 ms are added, since rounding and the allowance for drift still forgave 1.3 ms a move.

To date an answer from when it was asked for would be sure, but a paused peer would then leave an encoder that has caught up dark for good. For the same reason one round trip alone counts for nothing.
The estimate is made only at first hand, or it would grow as relays asked each other.

**The tests.** `TestWordOfABacklogThatIsSlowPaysNoneOfIt` fails without it. `TestTheWayBetweenRelaysIsAllowedForOnce` and `TestAPeerThatWasPausedIsNotTakenForAFarOne` guard the other side.

**The cost.** While an encoder is behind, its relay gets a request a second from each peer. Each move makes it seem about 1 ms further behind. Where the two directions between relays differ, a move is out by half the difference, either way, as it is for the encoder's own link.

**What is left.** A relay that has had no quick word of a debt, and can reach no relay that has, still forgives what the quickest took. `TestWordOfABacklogThatIsOnlyEverSlowPaysNoneOfIt` is expected to fail.
That case has no fix. In one world the word took 3 s, and the encoder is still 3 s behind. In the other it took no time, the maker's clocks are 3 s slow, and the encoder has since caught up.
The new relay gets the same bytes at the same instants in both, and must show the second. Where the maker had been heard quickly before the debt, its beats could date the account if they carried its clock.
That was not tried: a pause of the maker's machine would then pass for slow word, and darken an encoder that has caught up.
The way itself is forgiven once if the maker dies before it has answered twice, or if the new relay has only just started.
