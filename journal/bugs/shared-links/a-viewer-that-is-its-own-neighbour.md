# A lone viewer was taken for a crowd after a failover

Found by the check of the promises from outside.

**How it showed.** Viewers with links and addresses of their own. Their cameras restarted, and 0.7 s later their relay heard nothing for 2 s.
They failed over and climbed, and were then put back on the base layer for 3 to 6 s, and told that others behind the same uplink needed the room. It was 4 such faults of 10, on real processes.

**Cause.** Video that comes after a gap, and has yet to be shown, voids a viewer's Proof. So these came to their new relay with none, and passed for newcomers.
The old relay still counted each at its address, and a newcomer believes at once that it has a neighbour there. It was its own. One that brings a Proof was already spared that.

The first suspect was `Correlate`, since viewers that fail over together raise like queues. In the simulator it never spoke first, and making it wait changed nothing.

**Fix.** While a viewer that has failed over is a newcomer, and alone at its address on this relay, one other member elsewhere is not believed (`share/address.go`).

**Test.** `TestALoneViewerThatFailsOverWithoutAProofIsNotTakenForACrowd`. Without the fix, 22 seeds of 40 fail.
The cause was traced in the simulator only. The case on real processes needs the fault within some 100 ms, and did not show again.

**What it cost.** Of a true pair on two relays, one that fails over without a Proof is told of the other only after four ramps.
