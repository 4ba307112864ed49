# Replacing relays in turn lost part of a large history

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** Three relays had `--history-mb 256`, and shared 100 Mbit/s. Each was replaced by one with an empty disk, and the next waited for `/readyz`. 18 to 48% of the viewings were gone for good.

**The cause.** A relay was ready 5 s after its start, however much it had fetched, and gave up handing on after 3 s.

**The fix.** Those times now count from when a part of a large copy last moved. Handing on still ends 28 s after the signal, so no stop is longer than before at its longest.

**The test.** `TestARelayIsNotReadyWhileALargeHistoryKeepsComing`. The case on real processes lost nothing, in one run.

**The cost.** `/readyz` passes later after a start with an empty disk, by as long as the copy takes. The relay carries video meanwhile.
