# A gateway's newest still was 44 s old

**Found by** an independent test of the clients and telemetry. It was also called exact.

**Cause.** The last picture that was decoded stood for the newest, while the camera rested.

**Fix.** There is no newest still once the source has gone on for 400 ms with no whole picture decoded. An old frame can still be had by its timestamp.

**Tests.** `TestThereIsNoNewestStillOnceTheSourceHasGoneOnUndecoded`.

**Cost, and what is left.** None can be had either while a keyframe is awaited after a loss.
