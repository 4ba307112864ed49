# Bug 29: over TCP a relay sent frames over 400 ms old, and the checker did not look

Found by the audit of tests and documents.

**How it showed.** It did not: the simulator judged a frame's age at its write. Judged when TCP first sends it, `stale-in-the-kernel.yaml` broke `fresh` 23 times in 20 seeds. No viewer showed those frames.

**Cause.** A feed lets up to 50 ms of video wait for TCP's window. A loss can then shut the window for longer than a frame lasts, and the kernel sends what it holds all the same.

**Fix.** The simulator records when each packet of video first leaves. The feed tells its shell when each frame is due, and the shell resets a connection
on which some is due and has not left (`transport/tcp/perishable.go`), since nothing else takes bytes back from the kernel. The viewer goes to its standby, or dials again. `fresh` now holds on those 20 seeds.

**What it cost.** A stall of under a lease can now break a connection. In that scenario the frozen share went from 6.2% to 6.5%.
`only-tcp-faults.yaml` is redrawn. Over 16 seeds its viewers are frozen 2.9% of the time, for 3.1% before this and [bug 27](bug-27-two-relays-on-a-websocket.md), but its lossy ones break a promise 21 times, for 15.

**Tests.** `TestTCPSendsNoFrameForTheFirstTimePastItsDeadline`; on the kernel, `TestVideoThatIsDueBeforeItHasLeftBreaksTheConnection`; `TestOnlyVideoPerishes`.

**A plain player** over ICE-TCP was spared the reset, and it is the one that would show a stale frame. Its frames are now dated too, and a connection with no lease that is closed, or whose relay is killed,
no longer leaves its video to the kernel. The reset itself [proved too dear](#the-sluice).
`TestOverTCPAPlainPlayersFramesAreGivenADeadlineToo`, `TestVideoWithNoLeaseIsNotLeftToTheKernelWhenItsConnectionEnds`.

**macOS** does not say what is unsent, so there what is unacknowledged stands in for it. That was compiled, and not run.

**Other systems,** for which there is no release, are not asked what they hold, and sent it however late. Found by review. A relay there now offers no ICE-TCP and refuses WebSockets, so its viewers need UDP.
`TestARelayThatCannotSeeIntoTCPSendsNoVideoOverIt` has one on Linux do so; for FreeBSD it was compiled, and not run.

**What is left.**
- A proxy holds what it holds, and no relay can mend that. A proxy that has passed a frame on and one that sits on it send the same acknowledgement, and a reset takes nothing back from another machine's kernel.
  `TestVideoThatWaitsUnseenIsTakenBackWhenItIsDue` is expected to fail.
- The kernel also keeps bytes waiting while the relay's own interface has a queue, and a paused relay cannot take those back. macOS and Linux before 5.4 do not tell their window,
  so there the reset is still the only cure. `TestAKernelThatTakesCopiesCostsAPlainPlayerNoConnection` is expected to fail.
- What TCP sends again after a loss may be late, until a lease ends it. Our viewers drop that, and for a plain player it [is spoilt](tcp-sent-stale-frames-again.md).
- A data channel's packets show no timestamp.

A drill sees a WebSocket's frames only as they are written.

## The sluice

**How it showed.** A paused relay has no timers, and its kernel sent what it held: `paused-over-tcp.yaml` broke `fresh` on 19 seeds of 20.
And the reset brought a new bug. A plain Pion player never replaces its connection, so one dip left it dark for good.
Chromium's came back from a single reset in up to 2 s, but behind a policer it failed for good at the second. Before, it had only lagged.

**Fix** (`transport/tcp/sluice.go`). From a connection's first frame on, the kernel is given only what both windows let it send at once. The rest waits in the relay, as bytes beneath TLS,
and the time is checked before any is let go. A late packet on a WebSocket, or under a lease, still ends the connection. For a plain player its remaining bytes are spoilt, so SRTP drops it, and the connection stays.
That also keeps a thread that stalls in a write from having a plain player reset.

We first tried it in the feed, by whole packets. Those no longer shared segments, which Reno counts, and with 0.5% loss viewers were on too low a layer 20% of the time, for 0.5%.

**Since.** `fresh` holds on those 20 seeds. On the kernel's own TCP, plain Chromium and Pion each kept one connection through cuts of 0.3 to 3 s, the policer, and 40 pauses of the relay.

**What it cost.** The kernel does not say when a window opens, so the relay looks, every 0.5 ms while bytes wait, and less often as it stays shut. The simulator leaves that delay out, so we ran four WebSocket viewers on the kernel,
at 5 Mbps and a round trip of 30 ms, twice for 90 s. With no loss they had the top layer throughout, as before. With 0.2% they had it for 39 and 88% of the time, for 33 and 94%, and never froze.
With 0.5% they had it 41 and 42% of the time, for 5 and 24%, and were frozen 0.6 and 0.7%, for at most 0.1%. Runs differ too much for that to be sure:
with 1.5%, over eight runs each, they were frozen 0.1% of the time with the sluice and 0.8% without.

**Under load.** 500 plain players that never read took 46 MB and a goroutine each, and left nothing behind. But looking at their windows every 8 ms took 40% of a core.
The wait now grows to 125 ms, and is never over a thirtieth of the time that the window has been shut, or half a millisecond: 7%. `TestAWindowThatStaysShutIsSeldomLookedAt`.
Six more pairs of runs at 0.5%, with the same seeds and only the sluice taken out, show no cost: frozen 0.9% of the time with it and 0.8% without, and the same rate.
And cuts and falls [still had plain players reset](tcp-sent-stale-frames-again.md).

**Tests.** `regressions/paused-over-tcp.yaml`; on the kernel, `TestAPausedRelayLeavesItsKernelNoVideoToSendLate`, `TestAPlainPlayerLosesLateVideoAndKeepsItsConnection`,
`TestTheSluiceIsBoundedWhoeverWrites` and `TestAPlainPlayerOverTCPOutlivesADip`.

## The reset could keep a viewer dark for a whole dip

**How it showed.** After this fix `websocket-after-a-dip.yaml` broke `base_flows` on 17 seeds of 40, for 4 before, and some viewers had no picture for all 15 s of the dip.

**Cause.** The reset comes before video has been late for 400 ms, so the viewer [had not given up its Proof](../failover/bug-46-failover-after-a-fall.md). The next session started on the old layer, filled the link, and was reset before it had shown a frame, again and again.

**Fix.** The Proof is also given up when a WebSocket ends on which video came a freeze's length after the last frame shown. Now 10 of the 40 break, and the longest stop is 4.1 s.
The cost is that such a viewer starts on the base layer, even if only a lost segment held its video up. With 0.5% loss, 29 of 225 moves between relays did, for 10 of 224 before.
Most were back within 5 s, but six took 23 to 34 s or more, for one before. Without loss, 1 of 192 did. `TestAWebSocketViewerHasAPictureThroughADip` fails without it; `TestNothingIsProvedOfALinkWhoseWebSocketBrokeWithVideoLate` has the rule's cases.

**Most of those resets were needless.** The feed [misread what TCP had held back](what-tcp-holds-back.md), and went on filling the link. With that mended none of the 40 breaks.
For the resets that are left, the Proof is also given up if frames were shown to the end, but ever later: `TestNothingIsProvedOfALinkWhoseWebSocketBrokeAsFramesCameEverLater`.
