# A gateway admitted more recorded pilots than its memory held

**Found by** an independent test of limits.

**How it showed.** A gateway of 4 cores and 4 GiB took 142 recorded pilots of 8 Mbps, and was killed 8 to 18 s later, again after each restart.

**Cause.** Admission counted only cores. A recorded pilot's open piece is in memory until it is finished.

**Fix.** A gateway has [a budget of memory](../../decisions/gateway/one-budget-of-memory.md), and refuses as full a pilot who does not fit (`gateway/memory.go`). It now takes 65 of them, and peaks at 2,031 MiB.

**Test.** `TestAGatewayRefusesAPilotForWhomItHasNoMemory`, `TestAGatewaysMemoryIsItsContainersOrItsShareOfTheMachines`. `TestAGatewayTakesOnNoMoreThanItsCoresHold` gained an empty field.

**Cost.** The plan is by the pilot and not by the bit rate, so 4 GiB refuse a 66th recorded pilot of 1 Mbps, who would have fitted. Two small libraries read the limit.

**A fault of the fix,** found by an independent test of it. Newcomers took the memory of pilots who had just lost their connections, and 4 of 10 of those were refused. A place now counts for its 10 s: `TestAGatewayThatIsFullByMemoryKeepsThePlaceOfAPilotWhoHasJustLeft`.
