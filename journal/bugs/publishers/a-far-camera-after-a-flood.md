# A far camera stays dark after a flood on its uplink (open)

Found by developers, while they tested other fixes.

**How it showed.** Other traffic fills a camera's uplink for 20 or 30 s, at a round trip of 260 to 280 ms. The queue makes its frames too old, so the picture rightly stops.
When the traffic ends the picture should be back within 2 s. On 2 seeds of 20 it took 2.6 and 10.6 s, and in one other case 48 s. Meanwhile the relay says that frames are too old when they reach it.

**The cause** has not been traced, and no fix has been tried. The bug is older than the rules for [a longer route](../layers/a-longer-route.md).
The place to look first is whether the sender, with so little time to spare, keeps a backlog that it never clears.

**The test.** `far-camera-after-a-flood` is expected to fail.
