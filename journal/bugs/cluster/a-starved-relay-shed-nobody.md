# A relay that was short of CPU went dark for all, and shed nobody

Found by an independent test under stress.

**How it showed.** 600 viewers on a quarter of a core were nearly all dark for a minute, and `overload_layers` stayed 0.

**The causes.** Viewers were sent only to standbys with room, so a relay with none kept them all and served none. Shedding needed a loop that was at work for 88% of the time, which leaves out its wait for a core before each turn; that this kept the figure at 0 is from reading. And once viewers were dropped, the first moment of ease let them back in, so it collapsed again.

**The fix.** A loop that is stalled for 60% of the time sheds from a share of a half. When all have been on the base layer for 4 s, it drops a tenth of them a second, camera by camera. It admits no viewer while any is held to the base.

**How it was measured.** `steadycast bench --viewers 400 --cores 1`, with busy loops on the relay's core from 12 s on. Each ran once, on a shared machine.

| | busy loops | outcome |
|---|--:|---|
| before | 6 | all 293 were kept, and next to no video was sent |
| dropping alone | 6 | down to 74, back to 124, down to 60, back to 149, and swamped throughout |
| and admitting none | 5 | steady at 123 from 26 s after the cut, with about their base layers' rate being sent |

**The tests.** `TestALoopThatWaitsForItsCoreShedsUnlessItIsAllButIdle`, and `TestASaturatedLoopLowersLayersThenHandsViewersOn`, whose last case required that nobody be dropped.

**The cost.** Those who are dropped are refused here until about 25 s after the loop is at ease, unless it is [all but idle](an-idle-relay-refused-viewers.md).

**What is left.** It is slow to act. Cameras and standbys are never shed. Redials can still fill the connections. The admission margin that was removed was not tried.
