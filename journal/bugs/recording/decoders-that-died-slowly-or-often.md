# Decoders that died slowly, or often, cost a recorded source its connection

**Found by** a review of the tests that stop an agent straight after killing its decoder.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A decoder that took over 0.2 s to die, as on a busy machine, passed for the end of its source. What it had read was lost, with no word | Its exit was awaited for only so long after its output had closed | 3 s | `TestADecoderThatIsSlowToDieIsStillKnownToHaveCrashed` |
| Three kills within 0.6 s ended the connection | Three deaths with no new picture were taken for a picture that kills decoders | They must also span 3 s | `TestDecodersThatAreKilledInQuickSuccessionCostNoConnection` |

So the product was wrong, and those tests are right. They also passed 114 cases of 114 with 21 running at once on three cores.

**Cost.** A picture that does kill decoders is given up on 3 s later.
