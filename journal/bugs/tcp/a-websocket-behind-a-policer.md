# A WebSocket behind a policer was dark, or kept a layer that filled it

Found by a developer, with the generated bad spells.

[Generated bad spells](../../decisions/lab/recovery.md) found both. Neither needs a spell.

## One timeout caused the next

**How it showed.** Behind a policer of 450 kbps and 3 ms away, a viewer lost its connection every second or two, for good (cases 82, 114, 431, 3150).

**The cause.** A handshake or a probe empties the bucket, the repair is dropped too, and TCP waits 200 ms. The feed lets 50 ms wait for the window, counted in round trips, and on so short a path that is 12 kB.
It left at once when the timer ended, and overflowed the bucket again. The false crowd with its own last session was a result, and added ramps.

**The fix** (`feed/timeout.go`). On the base layer, where one segment a round trip carries the pace and two have been sent again, nothing is written while anything waits. After a timeout the feed lets two segments' time pass,
and for 20 s paces as for a queue of two packets.

**The test.** `TestAWebSocketBehindAThinPolicerKeepsItsConnection`: stuck on 10 of 10 seeds without the fix, and back in time on all with it.

## Nothing measured the policer

**How it showed.** The top layer was kept at about 100% of the link, with up to 9% of segments sent again (cases 917, 1530, 10510).

**The cause.** No report shows a loss over TCP, so no policer was ever known. Each probe passed through its bucket, and proved the layer again.

**The fix** (`capacity/overrun.go`). The bucket is empty at each loss, so what arrived between losses that are close is the policer's rate. Two seconds of losses beyond chance make it the limit, and the layer is left within a second.
Later probes must get through the bucket. The belief lapses 25 s after it was last borne out.

**The test.** `TestAWebSocketLeavesALayerThatRunsIntoAPolicer`: stuck on 7 of 10 seeds and late on 3 without the fix, and back in time on all with it.

**The cost.** [Fades can pass for a policer](fades-that-pass-for-a-policer.md). Where timeouts let the bucket fill, the reading is too low: 357 kbps for 585 in case 3150.

**Tried, and left out.** An even pace on any layer after any burst of losses mended short queues (921, 1405), but kept more viewers too high behind policers.

**What is left (open).** Each probe behind a thin policer still breaks the picture for a moment. A layer that takes over 85% but seldom empties the bucket [is now left too](a-policer-under-a-websockets-layer.md).

**On the kernel's own TCP** (`scripts/kernel-drill`, Reno, one run of 60 s each), the viewer behind 450 kbps was frozen for 45% of the time without these fixes, and for 1.4% with them.
One behind 3.45 Mbps was too high for 52%, and then for 9%: it still tries the top layer for 5 s now and then.
