# Giving a relay `--state-dir` lost its history and events

**Found by** an independent test of the operator's tools. A relay was given the setting so that it could revoke. Its viewings were gone, and a waiting `camera.down` was never sent.

**Cause.** It read either the default folder or the given one.

**Fix.** Each file in the default folder of the same `--url` is merged into the given one, and deleted once that is saved (`durable.Moving`). One that is damaged stays where it is.

**Tests.** `TestWithNoStateDirEventsAndHistoryOutliveARestart`.

**Cost, and what is left.** Nothing leads a relay to its state when `--state-dir` is taken away, or when its `--url` changes and it has none. Its peers still have their copies.
