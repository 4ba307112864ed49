# A stall that passed for deafness

**Found by** a drill on 60 real relays, in which the slowest 1% of joins took 22 s to reach their layer. All were on three relays whose hosts withheld cores.

**How it showed.** With each thread stopped for 15% of the time, a tenth to two fifths of the viewers who had room to climb took over 5 s, and many on the fastest links never climbed.

**Cause.** After a stall, a relay reads the reports that came during it. It took their wait for deafness, which ends every probe. Each search that was ended so made the next one later and longer.

**Fix.** Catching up for under 50 ms counts as part of the stall, unless video leaves the relay little time. [The slow phases](../../decisions/speed/the-slow-phases.md#joins) has the trace, the numbers and what is left.

**Test.** `TestReadingWhatCameDuringAStallEndsNoProbe`.

**Cost.** Padding may go on for up to 50 ms after a stall with its reports unread. In all there is less of it.
