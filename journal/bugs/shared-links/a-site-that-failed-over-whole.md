# A site's viewers all climbed after they had all failed over

Found by a tester.

**How it showed.** With NATS up, a site's twelve viewers went from one relay to two or more, by a crash, a pause or a rolling upgrade. Four seconds later they took 159% of its stated capacity, for four seconds, with 22 changes of layer.

**The cause.** None of the new relays had known the site. Each began to count its own viewers a round before it heard the others do so, and gave them rations of the whole capacity.

**The fix.** For its first rounds, a group with a stated capacity also counts those whom any tally has as coming (`share/allot.go`). In four of the tester's cases the site then stayed at 78%, and nobody changed layer.

**The test.** `TestASiteWhoseViewersAllFailOverKeepsToItsStatedCapacity`. It held on seeds 1 to 20 for a kill, a pause and a drain, and keeps the first four.

**The cost.** While a draining relay still counts them too, nobody at that site climbs, which is for a round or two. Nothing changes without a stated capacity.
