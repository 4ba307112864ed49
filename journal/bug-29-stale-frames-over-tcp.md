# Bug 29: over TCP a relay sent frames over 400 ms old, and the checker did not look

**How it showed.** It did not: the simulator judged a frame's age at its write. Judged when TCP first sends it, `stale-in-the-kernel.yaml` broke `fresh` 23 times in 20 seeds. No viewer showed those frames.

**Cause.** A feed lets up to 50 ms of video wait for TCP's window. A loss can then shut the window for longer than a frame lasts, and the kernel sends what it holds all the same.

**Fix.** The simulator records when each packet of video first leaves. The feed tells its shell when each frame is due, and the shell resets a connection
on which some is due and has not left (`transport/perishable.go`), since nothing else takes bytes back from the kernel. The viewer goes to its standby, or dials again. `fresh` now holds on those 20 seeds.

**What it cost.** A stall of under a lease can now break a connection. In that scenario the frozen share went from 6.2% to 6.5%.
`only-tcp-faults.yaml` is redrawn. Over 16 seeds its viewers are frozen 2.9% of the time, for 3.1% before this and [bug 27](bug-27-two-relays-on-a-websocket.md), but its lossy ones break a promise 21 times, for 15.

**Tests.** `TestTCPSendsNoFrameForTheFirstTimePastItsDeadline`; on the kernel, `TestVideoThatIsDueBeforeItHasLeftBreaksTheConnection`; `TestOnlyVideoPerishes`.

**What is left.** A paused relay has no timers, and its kernel may send what it holds. A proxy holds what it holds. macOS does not say what is unsent, and a data channel's packets show no timestamp.
A plain WHEP player over ICE-TCP is not reset, since it may never dial again. Each of these four has a test that is expected to fail:
`lab/sim/testdata/open/paused-over-tcp.yaml`, `TestVideoThatWaitsUnseenIsTakenBackWhenItIsDue` (a proxy, and a stand-in for macOS) and `TestOverTCPAPlainPlayersFramesAreGivenADeadlineToo`.
A drill sees a WebSocket's frames only as they are written.
