# The leads of the design, the core and the operator's tools, and their outcomes

They come from a review of the design and two independent tests, all at `244ad1e0`. [Those of access](../access/leads-of-access-that-were-left.md) have their own table.

| Lead | What was tried | Outcome |
|---|---|---|
| Admission and peers' messages have no guard, nor have four goroutines | Injected panics | [Contained](../access/bug-a-panic-that-every-relay-would-meet.md), [both](../access/bug-goroutines-with-no-containment.md). The cluster's timers stay fatal, [on purpose](../../decisions/access/containing-panics.md) |
| The slot for signatures is not released after a panic | Read only | A token's check and a proof both release it by `defer`. No test shows the proof's |
| `Settle` sleeps on the loop | Read only | Left. It waits 30 ms at most, and only for a worker that has lost its core. A Release must follow the video of other lanes, so a session's own would not do |
| An event under a clock that is ahead misdates the camera's later ones | A ledger in virtual time | [Fixed](webhooks-were-dated-ahead.md) for three relays or more |
| A gateway reads its certificates by a rule of its own | Real processes | [Fixed](../gateway/bug-a-gateways-tls-files.md), and a stop does not wait for them |
| Each recorded name keeps its goroutines and a descriptor | 200 folders, and a stalled disk | That ended the gateway, which is [fixed](../gateway/bug-a-stalled-disk-took-every-thread.md). The descriptor stays, of the unit's 65,536 |
| The directory's lock goes before the last saves | Read only | [Fixed](a-stop-that-waited-for-its-disk.md) |
| A change of codec repeats padding with another type | Read only | [Fixed](../access/bug-a-nonce-used-twice.md) |
| A relay that wakes lists dead cameras | Random faults on real processes | [Fixed](../cluster/a-dead-camera-was-listed-again.md) |
| A second of video, or a viewer who hops each second, is missing from the history | Not tried | The guide says that it is sampled once a second |
| A damaged file of events is overwritten | `TestADamagedFileCostsOnlyTheDamagedEvent` | Fixed |
| Delivered events come again after ten minutes | Real processes | [Fixed](a-last-event-that-stayed-false.md) |
| `edge` sticks to a camera | A test | [Fixed](up-for-a-dead-camera.md) |
| No alert on a relay with no `--peers` that restarts behind a cut | Real processes | It held: `isolated`, `silent_members` and `revocations_awaited` were all set |
| The history's 422, TLS, and formulas in CSV | Two real relays with TLS, and 30,000 viewings | It held: 422 at either, in JSON and CSV, and all 10,000 of one camera. A formula was marked as text |
| Walks of pages | Real processes | [Fixed](pages-listed-a-relay-twice.md) |
| The alerts in a running Prometheus, and steps of a machine's clock | Not tried | The rules have their own tests, and the stores are given wrong readings in theirs |
| A 404 for a live camera after `kill -9` and a restart at once | 30 restarts of the camera's relay, of three | None in 2,469 offers |
| Starved viewers stay on the base layer for 48 s | Real processes | [Layers come back](../cluster/a-starved-relay-was-slow-to-shed.md) in 8 s on an idle loop, and otherwise in 45 |
| A drain beside 90 resting cameras froze viewers on two cores | Not tried | It takes idle cores to tell from a want of CPU |
| A delayed viewer mistakes a run | Tests | [Fixed](../ages/a-delayed-viewer-could-mistake-a-clock.md) |
