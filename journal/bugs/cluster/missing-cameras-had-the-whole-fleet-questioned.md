# Missing cameras had the whole fleet questioned twice a second

Found by a review of the search, after the records of [159 real relays](../../decisions/speed/sixty-thousand-viewers.md) showed as much time in questions to peers as in offers.

**How it showed.** Late relays answered 503 up to 290 times a second, and counted about ten of those as refused offers. The records do not say which requests the rest were.
In a unit test, one relay of 159 with 100 missing cameras asked 2,844 questions and made 6,364 offers in 10 s.

**The cause.** When any peer answered after a silence, every missing camera was swept for as if a cut had healed. In a large fleet under load some peer always has.
With a few dozen cameras missing, those sweeps waited for their turns, and the relay then called the roll of all its peers, though it heard every one.

**The fix.** A relay that has used up its ration of guesses hurries only for the cameras of a relay that it had lost touch with. While the bus is heard it questions only the peers that it does not hear.
With or without the bus, it asks each at most once in 10 ms times the number of relays.

**The tests.** `TestPeersThatAnswerLateDrawNoRollCallsAndNoSweeps` and `TestALargeClusterWithNoBusIsCanvassedLessOften` fail without it.

**The cost.** Among 159 relays with no bus at all, the roll is called every 1.6 s, for 0.5. Nothing changes there among 40 or fewer.
