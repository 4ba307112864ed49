# A far WebSocket never had a picture

Found by a simulation: case 11590 of [the bad spells](../../decisions/lab/recovery.md).

**How it showed.** At a round trip of 136 ms, with base keyframes of 32 kB, a viewer was dark from the start on a link with room for ten times the layer.

**The cause.** Each keyframe was given up while it waited for TCP's window, and nothing was sent until the next. A window that is so seldom full never grows.

**The fix** (`bwe/prise.go`). After 3 s of such darkness, padding keeps the window full between the keyframes. It stops at a loss, at a queue, or after 6 s.

**The test.** `TestAFarWebSocketWhoseWindowHoldsNoKeyframeGetsAPicture`. Without the fix 7 of 20 seeds are not back in time, and some never. With it none is stuck, and one is back only after 86 s.

**The cost.** A dark viewer whose window is not all that is wrong is sent padding for 6 s in every 18.
