# A camera that returns after a long absence, without NATS

Found by developers, while they tested other fixes.

**How it showed.** In a cluster of seven with NATS down, a lone camera was cut off for 70 s. Its viewers had a picture 5.8 s after its return, where 2 s are promised.
That was one story of 28, with clusters of two to eight. With NATS, or after 20 s away, none took over 1.1 s.

**Cause.** A relay looks for a missing camera ever less often, at last every 5 s, and each time asks only one relay beyond the first four of the camera's order.
The inquiries about rivals play no part: it is the same without those that a return starts.

**Fix.** Without NATS, in a cluster of more than five, the search stays at one sweep in 400 ms, and each asks a third of the relays beyond the first four, up to eight.
The shorter wait alone still took 5.5 s with 20 relays. With both, the slowest of 25 stories there took 1.5 s.

**Cost.** While NATS is down, a relay whose viewers wait for a missing camera makes 12 to 30 refused offers a second, for one.

**Test.** `TestACameraThatWasLongAwayIsFoundInTimeWithoutTheBus`, on 300 seeds.

**What is left.** Beyond 28 relays a round takes more than three sweeps. No such cluster was tried.

**A fault of the fix.** With 20 relays, 200 missing cameras drew 4,759 offers a second from one relay, for as long as NATS was down. The frequent sweeps now take turns, within 500 offers a second
(`TestManyMissingCamerasDrawNoFloodOfOffers`). So beyond some twenty missing cameras the wait comes back by degrees, and `TestEachMissingCameraIsSoughtEverywhereInTime/200` is expected to fail.

**That was mended later.** While sweeps wait for their turns, one roll call in 400 ms asks each peer for all its cameras, and each missing one is pulled from the peer that states it (`canvass`). It costs 2.5 questions a second to each peer meanwhile.
The test had asked that 200 cameras each be dialled at 19 peers in 2 s, which the test of the flood forbids. It now brings the camera back on each peer in turn, and wants it pulled from there in 2 s.
