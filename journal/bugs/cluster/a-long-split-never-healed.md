# A split of over ten minutes never healed

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** Four relays with no NATS knew each other only through one that had since retired. They were split in two for 650 s. When the network healed, each side still had one peer of three, and viewers of the other side's cameras stayed dark.

**The cause.** After ten minutes of silence a relay stops dialling a peer that `--peers` does not name, and both sides do so. Each went on looking at the other's address, but did nothing when a relay answered there.

**The fix.** A member at whose address a relay answers is dialled again.

**The test.** `TestAMemberThatAnswersAfterALongSplitIsDialledAgain`. If another cluster's relay has taken that address, it is dialled in vain until the member is removed.
