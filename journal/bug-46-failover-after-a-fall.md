# Bug 46: a slow failover just after a fall in capacity

Found by the search in simulation and the audit of tests and documents.

**How it showed.** A link fell from 6 Mbps to 400 kbps a second before its relay was killed. On 12 seeds of 20, 36 of the 120 failovers took over 3 s.

**Cause.** The viewer handed on the old layer and capacity, though video had been coming too late to show. The new relay sent a megabit into 400 kbps.

**Fix.** If video goes on coming for 400 ms with none of it shown, the viewer's Proof is empty until a frame is. No failover of the 120 is late.

**What it cost.** A viewer who fails over in such a spell starts on the base layer and measures its link anew, even if the spell had another cause.

**Tests.** `regressions/failover-after-a-fall.yaml`, `TestNothingIsProvedOfALinkWhoseVideoKeepsComingTooLate`.

**What is left.** If the fall comes with the kill, nothing has shown it: `lab/sim/testdata/open/failover-at-a-fall.yaml`, which is expected to fail.
Only starting every failover on the base layer would mend that, at two changes of layer for every viewer. We did not try it.
A viewer who fails over just after a dip may still be on the base layer 10 s later. That broke `failover` on 5 seeds of 6 of `failover-after-a-dip.yaml`, in the same folder. No fix was tried.
