# A relay that woke counted a site's viewers a second time

Found by a tester.

**How it showed.** Twelve viewers of a site with a stated capacity failed over from a paused relay. It woke 20 to 45 s later, and in 4 of 11 runs up to ten of them fell to the base layer for 10 to 14 s.

**The cause.** It published its tally from before the pause, and reports that had waited in its socket made the members present again. If the others began a round just then, they remembered a size of 24 for eight rounds.

**The fix.** After a pause that has outlasted its tally, a group with a stated capacity says nothing for half a second, and then counts only those who have reported in the last half of that (`share/wake.go`). The old tally was on NATS after 4 of 4 wakes before, and after none of 3 since.

**The test.** `TestARelayThatWakesTellsOnlyOfViewersWhoAreStillThere`.

**The cost.** Viewers who did stay are unheard of for half a second longer. Other groups still send the old tally: no harm by it has been seen there, and none was looked for.
