# One van of the whole fleet is frozen 1.9% of the time (open)

Found by the reviews, in a run of `sim`.

**How it shows.** `sim scenarios/harrowgate.yaml --seed 70131`: one van of 18,000, and 12 freezes at vans that lost nothing.

**Cause.** Not traced. That run takes 40 minutes, so we took thirty of its slowest vans and a relay that stalls as its relays do. They break the same way on 5 seeds of 8, with freezes both on and off the stalls. That the cause is the same is a guess.

**Not fixed yet.**

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `slow-vans`, expected to fail.
