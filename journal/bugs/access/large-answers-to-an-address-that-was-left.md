# A small check drew large answers for ever

**How it showed.** On a proved path, an ICE check of 88 bytes drew 4.3 kB: the answers by which a viewer [tests for a small MTU](../clients/small-mtu.md).

Found by a tester.

**Cause.** A path was proved once, for good. Whoever had since left that address, or had seen one such check, could forge more from it, and have 28 kB a second sent there for each session.

**Fix.** One proof pays for twelve large answers. From the sixth, the relay checks the path again, which only somebody who is there can answer (`transport/narrow.go`).

**Test.** `TestAnAddressThatHasStoppedAnsweringGetsLittleMoreThanItSent`: a thousand checks drew 49 times their size, and now under three times. A viewer that answers is sent all that it asks for, as before.

**What it cost.** A small check and its answer for every six large ones. Up to 52 kB can still be drawn after each proof.
