# A failover to a relay that reads its reports late

Found by the search of cluster faults. Three schedules of 300 have a failover of over 3 s, and each has overlapping faults. In 500197 the relay that the viewer goes to is paused for 2 s. 500058 was not traced.

**The cause** in 500028. The new relay reads reports 387 ms late, so the round trip is about 510 ms. A lease that begins at an echoed Pong must last until the first video is acknowledged, which is two round trips. It is 930 ms, and so lapses again and again. The viewer lengthens it only from a round trip of 680 ms.

**The fix.** The viewer lengthens it when it hears of a lapse, and two round trips are more than the lease.
The test's scenario then breaks on none of seeds 1-20, where it broke on all, and is frozen for 3.1% of the time against 7.6%. That schedule holds too.

**The cost.** A relay that wakes from a pause answers as late. A viewer who stays with it has the longer lease too, so its next failover may take 0.6 s more. It was not run on real processes.

**The test.** `TestAFailoverToARelayThatReadsReportsLateIsInTime`.
