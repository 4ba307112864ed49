# Bug 29: over TCP a relay sent frames over 400 ms old, and the checker did not look

**How it showed.** It did not: the simulator judged a frame's age at its write. Judged when TCP first sends it, `stale-in-the-kernel.yaml` broke `fresh` 23 times in 20 seeds. No viewer showed those frames.

**Cause.** A feed lets up to 50 ms of video wait for TCP's window. A loss can then shut the window for longer than a frame lasts, and the kernel sends what it holds all the same.

**Fix.** The simulator records when each packet of video first leaves. The feed tells its shell when each frame is due, and the shell resets a connection
on which some is due and has not left (`transport/perishable.go`), since nothing else takes bytes back from the kernel. The viewer goes to its standby, or dials again. `fresh` now holds on those 20 seeds.

**What it cost.** A stall of under a lease can now break a connection. In that scenario the frozen share went from 6.2% to 6.5%.
`only-tcp-faults.yaml` is redrawn. Over 16 seeds its viewers are frozen 2.9% of the time, for 3.1% before this and [bug 27](bug-27-two-relays-on-a-websocket.md), but its lossy ones break a promise 21 times, for 15.

**Tests.** `TestTCPSendsNoFrameForTheFirstTimePastItsDeadline`; on the kernel, `TestVideoThatIsDueBeforeItHasLeftBreaksTheConnection`; `TestOnlyVideoPerishes`.

**A plain player** over ICE-TCP was spared the reset, and it is the one that would show a stale frame. Its frames are now dated too, and a connection with no lease that is closed, or whose relay is killed,
no longer leaves its video to the kernel. A browser's ICE should open a new connection, which was not run; a player that does not must dial again.
`TestOverTCPAPlainPlayersFramesAreGivenADeadlineToo`, `TestVideoWithNoLeaseIsNotLeftToTheKernelWhenItsConnectionEnds`.

**macOS** does not say what is unsent, so there what is unacknowledged stands in for it. That was compiled, and not run.

**What is left.**
- A proxy holds what it holds, and no relay can mend that. A proxy that has passed a frame on and one that sits on it send the same acknowledgement, and a reset takes nothing back from another machine's kernel.
  Systems other than Linux and macOS, for which there is no release, say nothing of what they hold. `TestVideoThatWaitsUnseenIsTakenBackWhenItIsDue` has both, and is expected to fail.
- A paused relay has no timers, and its kernel may send what it holds: `lab/sim/testdata/open/paused-over-tcp.yaml`. No socket option dates what is unsent, so the only cure is to give the kernel none.
  We tried that in the feed, which wrote a packet only while the window had room for it. `fresh` then held on 20 seeds of 20, where it had broken on 19.
  But packets no longer share segments, and Reno counts segments. With 0.5% loss viewers were on too low a layer 20% of the time, for 0.5%, and frozen 1.4%, for 0.36%, and `only-tcp-faults.yaml` broke on 12 seeds of 12. It stays out.
  Left to try: hold the backlog as bytes in `transport`, and give the kernel whole segments as its window opens.
- A data channel's packets show no timestamp.

A drill sees a WebSocket's frames only as they are written.

## The reset could keep a viewer dark for a whole dip

**How it showed.** After this fix `websocket-after-a-dip.yaml` broke `base_flows` on 17 seeds of 40, for 4 before, and some viewers had no picture for all 15 s of the dip.

**Cause.** The reset comes before video has been late for 400 ms, so the viewer [had not given up its Proof](bug-46-failover-after-a-fall.md). The next session started on the old layer, filled the link, and was reset before it had shown a frame, again and again.

**Fix.** The Proof is also given up when a WebSocket ends on which video came a freeze's length after the last frame shown. Now 10 of the 40 break, and the longest stop is 4.1 s.
The cost is that such a viewer starts on the base layer, even if only a lost segment held its video up. With 0.5% loss, 29 of 225 moves between relays did, for 10 of 224 before.
Most were back within 5 s, but six took 23 to 34 s or more, for one before. Without loss, 1 of 192 did. `TestAWebSocketViewerHasAPictureThroughADip` fails without it; `TestNothingIsProvedOfALinkWhoseWebSocketBrokeWithVideoLate` has the rule's cases.

**Most of those resets were needless.** The feed [misread what TCP had held back](what-tcp-holds-back.md), and went on filling the link. With that mended none of the 40 breaks.
For the resets that are left, the Proof is also given up if frames were shown to the end, but ever later: `TestNothingIsProvedOfALinkWhoseWebSocketBrokeAsFramesCameEverLater`.
