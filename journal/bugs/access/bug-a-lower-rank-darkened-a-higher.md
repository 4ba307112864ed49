# A lower rank could keep a higher one off its camera

Found by a review of the security page, and by reading what a seal covers.

**How it showed.** Only in tests, since it takes a publisher that lies. One of rank 1 repeated the seal of a rank 3 that had gone, and rank 2 was barred until [the seal expired](bug-a-seal-never-expired.md). Worse, it could send back the holder's own seal with `withheld` set, which the seal did not cover. A standby is sent a new seal five times a second, so that had no end.

**Cause.** A seal proves that a run once had a rank. It was taken to prove what the carrier said of that run now.

| Option | Outcome |
|---|---|
| Shorter periods | Relays' clocks would have to agree as closely, for any rank to cross a split |
| Carried word never counts against a higher rank than the carrier's | With three ranks and only the lowest across a split, each side would show its own |
| **Such word must answer a nonce** | Chosen. It needs no clock but that of the relay which asks |

**Fix.** Where word could take the name from a publisher that outranks its carrier, the relay sends the carrier a nonce. The standby's relay seals that with every field of the word. Any other word goes as before, and so do its packets.

**Tests.** `TestNoWordThatALowerRankRepeatsOrAltersDarkensAHigherOne` fails in all four rows without the fix. `TestTheLowestOfThreeRanksCanCarryWordOfTheHighestAcrossASplit` passed on 30 seeds, and failed on all 8 with the nonce left uncarried. `TestARankThatAPublisherCarriesNeedsARelaysSeal` now answers the nonce, with the same expectations.

**Cost.** Such word counts one exchange later, about 0.4 s, and not at all through an older publisher or from an older relay. A publisher can still repeat a seal against itself and those that it could displace anyway.
