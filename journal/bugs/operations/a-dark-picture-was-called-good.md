# The history called a dark picture good

**Found by** an independent test of the core.

**How it showed.** While a camera's link was cut inward, its viewer was sent nothing, and had 22 s of `good` in the history. With an uplink of 100 kbps it had 9 to 12 s.

**Causes.** [Padding passed for video](../publishers/a-deaf-main-kept-its-spare-off.md). And `good` rested on the layer that a feed had chosen, not on what it sent.

**Fix.** A picture is `undelivered` while no frame has been begun for 300 ms or three frames' time, or while frames are begun and not finished.

**What failed first.** The time alone left 5 s of `good` on the thin uplink. The camera began a keyframe each second, finished none, and passed for a slow one. With both rules, three runs had none.

**Tests.** `TestAViewerWhoIsSentNoFramesIsNotSaidToHaveAPicture` and `TestAViewerWhoIsSentOnlyTheStartsOfKeyframesIsNotSaidToHaveAPicture`.
