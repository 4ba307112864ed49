# Nothing runs beside the tests on the real clock

## The problem

In one run of `make test` at `e0295162`, a hypervisor took 22 to 34% of all cores while the simulations kept 17 of them full, and up to 72% of a lane's. Twelve tests on the real clock failed. The drills, which ran with nothing beside them, passed.

## The options

| Option | |
|---|---|
| Stop the simulations when `/proc/stat` shows stolen time | Not built. It acts only after a first spell has hurt some test, and each try at resuming risks another. `go test`'s time limits run on meanwhile |
| Squeeze them onto fewer cores instead | Not built. It has the same lag, and the workers of the two longest scenarios spin while they wait |
| **Run the two kinds in turn** | Chosen. It takes three targets out of the Makefile. Each kind gets more cores in its turn: eight lanes for five, and 32 cores for the simulations for 17 |

The lanes are under half busy, so the machine asks its host for about ten cores while they run, where it asked for about 24. No test's limits changed, and none is skipped or tried again.

## What is not shown

We could not make a host take time. In two hours of looks every 10 s, this one took 0.1 to 0.5 cores on average, and 2.5 at most, whatever our load. So that a smaller demand is robbed less is an inference from the drills of that one run.

A whole run beside other work, at a load average of 60 to 130, failed four tests on the real clock. Two were the product's faults: [a file that passed for a lost disk](../../bugs/access/a-file-in-the-way-passed-for-a-disk-that-had-gone.md), and [a direction that a second pilot missed](../../bugs/access/a-second-pilot-missed-a-direction.md). The zone drill and `TestAWallOnAThinLinkPausesItsSmallPicturesForTheFocusedOne` failed on cores that were 95 to 100% in use. Those two still need their cores.
