# Newcomers take the seats that are kept for a failover: still open

Found by an independent check of the promises. Once no other seat is free, a kept one goes to a newcomer, and a dead relay's viewers may then find none.

**What was tried.** Three relays have eight seats each. Twelve viewers join, then ten more, and the busiest relay is killed. Sums over seeds 1-20:

| | late failovers of the twelve | breaches of `failover` among the ten | never served |
|---|--:|--:|--:|
| as it is | 58 | 62 | 0 |
| refuse a newcomer a kept seat | 0 | 47 | 118 |
| lend it, and take it back for the standby | 0 | 120 | 0 |

**Neither was kept.** Sixteen seats outlive the kill, so six viewers are dark in any design.
To refuse leaves about six dark while nothing has failed. It still breaks the promise, since some are seated who have no standby.
[To lend](kept-seats-that-newcomers-take.diff) keeps it for those who came first, by cutting off as many whose own relay is well.
Only an operator's slack keeps it for all.

**The test.** `TestNobodyIsAdmittedWhoCouldNotFailOver`, which is expected to fail.
