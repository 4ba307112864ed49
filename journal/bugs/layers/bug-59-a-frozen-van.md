# One van of the whole fleet is frozen 1.9% of the time (open)

Found by the reviews, in a run of `sim`.

**How it shows.** `sim scenarios/harrowgate.yaml --seed 70131`: one van of 18,000, and 12 freezes at vans that lost nothing.

**Cause.** Not traced. That run takes 40 minutes, so we took thirty of its slowest vans and a relay that stalls as its relays do. They break the same way on 5 seeds of 8, with freezes both on and off the stalls. That the cause is the same is a guess.

**Not fixed yet.** On seed 10627, at `bc7d84b`, no van was frozen for 1% of its time. One was a layer low for 3.7 s after a freeze, one took 2.04 s to join, and there were six freezes by the stricter reading.

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `slow-vans`, expected to fail.
