# A bare pipe's age was understated on a busy host

**Found by** CI on a host that lost a third of its time. In `TestAPipeIsALiveSource/h264`, a frame was 548 ms old, which was 356 ms more than the viewer was told.

**Traced** by delaying each part in turn, both while the pictures were counted and while they were dated by their arrival. The figure is the most by which the true age exceeded the stated one.

| What was held up | Counted | By arrival |
|---|--:|--:|
| Nothing | -8 ms | -9 ms |
| The writer, for 450 ms, three times | -9 ms | -9 ms |
| Our decoder, for 450 ms, three times | -8 ms | -9 ms |
| Our decoder, which ran for 4 ms in every 44 to 284 | -9 ms | -9 ms |
| The writer, by 10 ms more every 60 ms, up to 360 ms, where it stayed | 364 ms | 383 ms |

**Cause.** Only a writer that falls behind, and stays so, brings it about. That is the test's own encoder on a starved host. A bare stream has no timestamps, so it is the same bytes at the same times as a camera that slows down for a moment, which [the limits](../../../docs/limits.md) state. The failing run itself was not recorded, so this is the only cause found, and not a proved one.

**Fix.** None. The product is not at fault, and the test is unchanged. It can fail again where its writer gets no core.
