# A relay that had lost most of its CPU was dark for 25 s

This was left by [the first fix](a-starved-relay-shed-nobody.md).

**The cause.** It shed at the pace that suits a loop which is just over its limit: 4 s to be sure, 8 s to take the layers, 4 s to wait, and then a tenth of its viewers a second. A trace showed all 250 feeds dark after 1 s, so that care spared nobody.
It also collapsed a second time. Once it mostly slept, the scheduler favoured it, so it read 21% busy, took that for its CPU's return, and admitted 120 viewers in a second.

**The fix.** A loop that stays swamped takes all layers at once, and 1.2 s later drops three tenths of its viewers a second. It stops when its stalls do, and not when its means have caught up. It counts as relieved only after a second with no stall.

**How it was measured.** A relay on one core, five cameras, and 250 Go viewers on the top layer in another process. Six busy loops share the relay's core for 30 s. A viewer has a picture in a second with 24 frames or more. The machine was shared.

| | until 90 have a picture | viewers with one from then on |
|---|--:|--:|
| before | 23 s | 0 to 139 |
| before, with a trace | 25 s | 0 to 91 |
| after | 6 s | 106 to 147 |

**The tests.** `TestASwampedLoopSoonDropsViewers`, which was expected to fail, and `TestALoopThatIsIdleButStillStallsTakesNobodyBack`.

**The cost.** A collapse of 4 s puts everybody on the base layer, and one of 5 s drops viewers, where that took 12 and 16 s. Layers come back in 8 s on an idle loop, and otherwise in 45.

**What is left.** Those 6 s. Half of them go in telling a collapse from a passing stall. The admission margin is no part of this case: the loop was 38% busy before it lost its core.
