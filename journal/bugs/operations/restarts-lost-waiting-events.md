# Restarts lost the events that were waiting

**Found by** an independent test of the operator's tools. After a rolling restart by the guide, onto new disks or with no `--state-dir`, a waiting `camera.down` never came. Nor did it after a restart of all with no `--state-dir`.

**Cause.** The first relay was ready at once, but copied nobody's ledger for 5 s. The others restarted meanwhile, and copied only its empty one. And by default nothing was saved.

**Fix.** A relay merges every peer's ledger before `/readyz` passes, and has its peers fetch its own at the end of a drain (`server/handon.go`). They fetch it because a proxy would refuse a large post. With no `--state-dir` it saves under the user's state directory, in a folder for its `--url`. To require `--state-dir` with `--webhook` would have stopped clusters that work, and left the history unsaved.

**Tests.** `TestEventsAndHistoryOutliveTheReplacementOfEveryRelay`, `TestWithNoStateDirEventsAndHistoryOutliveARestart`.

**Cost, and what is left.** `/readyz` waits for up to 5 s and a drain for up to 3 s more, if peers are silent. Viewers' names are on the disk by default. A relay that is named by a port chosen for it saves nothing, since no later process has its name.
