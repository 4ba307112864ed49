# A stall of the agent's own outlived the sender

Found by a test that failed once, `TestPicturesFollowTheSourcesSize`.

**How it showed.** A healthy `udp://` sender was restarted while the agent's machine stalled. The agent then said "the source has fallen 369ms behind" for good.
With the agent and the sender stopped for 0.1 to 0.6 s, again and again around a restart, 9 runs of 24 kept a backlog, and 6 of those were dark.

**The causes.** There were two.

- Pictures that have waited for the agent seem late. Two stalls in a row leave none that was on time in the last moment, so that stands as backlog, and [a backlog is kept across a jump](a-sender-that-is-replaced.md).
- A new sender has to keep pace before the last one's timestamps are forgotten, in case it only began with a cache. If the last had been short, the new timestamps passed its own first, and were taken for their sequel: 3 s late.
  That was ruled out only if both were first seen at the same timestamp, and the agent may have missed the last one's start.

**The fix.** The agent adds up the time for which it has not run (`camera/stalls.go`). A jump keeps no backlog if a picture was on time within the last half second in which it ran, as was always so without a stall.
And timestamps that begin up to 20 s before the last connection's first are from no cache of it (`age/clock.go`). None of 48 such runs now keeps a backlog.

**The tests.** `TestOurOwnStallsAreNotKeptAsARestartedSendersBacklog` fails without the first, and `TestASenderThatStartsOverIsNotTakenForTheSequelOfAShortOne` without the second.
`TestOurOwnStallsExcuseNoBacklogThatStoodBeforeThem` guards the other side.

**The cost.** A timer wakes 50 times a second while a source is connected. A true queue is forgiven if it forms during the very stall in which its sender is restarted, and outlives that sender where no probe shows it.

**What is left.** Only the agent's own process is watched. If its ffmpeg alone is starved, or it has run for half a second without catching up, the source counts as late, and a late sender that is restarted within 3 s stays dark.

## Still open: a true backlog that forms during the stall

Found by a tester. A `udp://` link became 0.5 s late just as the agent was stopped for 2.3 s, and the sender was restarted meanwhile. From then on pictures were 604 ms old, and said to be 114. That was so before this fix too.

The old sender's last pictures are read in one burst with the jump, so nothing says how much of their wait was ours. Keeping all of it was tried. That mends the case as `stalls_test.go` plays it, but a healthy sender is then dark for good, which is the bug above; and by the tester's runs it would not be enough on real processes.
It needs times of arrival that a stall does not move, such as the kernel's, carried through ffmpeg to each picture. That has not been tried. `TestABacklogThatFormsDuringOurStallOutlivesItsSender` is expected to fail.
