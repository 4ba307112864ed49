# A frame's age, when no two clocks agree

**The problem.** No frame may be shown more than 400 ms after its capture. Cameras' clocks are seconds out and viewers' a
minute, and a frame may cross two relays.

## Options

These were weighed by arithmetic. Only the last was built.

| | Why not |
|---|---|
| Wall clocks, carried in `abs-capture-time` | They are wrong. Firefox does not offer the extension, and it costs 12 bytes a frame where the base layer has 17 kbps to spare |
| NTP's midpoint at each hop | It assumes that both directions take as long. Behind a download's 300 ms queue it reads every frame 150 ms too young |
| Each relay restamps frames on its own clock | A frame then has a different name on each relay, and a handover needs one name |
| **An upper bound on the camera's clock, passed from hop to hop** | Chosen |

A hop asks the one before it what the camera's clock reads. Whatever the answer, the clock read no more than that when the
question left. The least such bound is kept, and grows by 600 ppm for drift (`media.Clock`). RTP timestamps are the camera's
own and pass unchanged, so they cost nothing, work in every browser, and name a frame everywhere.

## What it costs

A frame seems older than it is by the time that the questions took: one way on each hop. With a camera 20 ms away and a
viewer 30 ms, the deadline is in effect 350 ms. That is rarely felt, but it is behind several
[known misses](../../../scenarios/known-misses.md), and a deep queue makes it tell:

- At 150 ms one way, a keyframe has under 70 ms to cross the link.
- A keyframe that meets a relay's 120 ms stall on a long, nearly full link is refused at a true age of about 325 ms. The feed
  [sees that coming](late-frames.md), and has another made.

Assuming that the way back takes at least a quarter of the round trip would cure most of that. We did not: it is false behind
any standing queue, and a wrong "live" is worse than a short freeze. An operator may now [state such a bound](asymmetry.md), and the queue is then tested for.

## The last word

`fresh` has broken in no simulated run, where computing takes no time. But in a drill on an overloaded machine two frames came at
400.2 and 419 ms. The gate judges by the time at which its turn began, and a process can lose its core at any point after that.

So the Go client reads the clock again with the frame in its hand (`client/lastword.go`), and may refuse it. The gate then drops all
up to the next keyframe, as for any late frame. The machine still reads no clock: it is only told yes or no.

To make it happen, a drill of 200 base-layer viewers ran for 90 s, and from 8 s on `taskset` held its process to one core with three
busy loops. One run each:

| | frames delivered | over 400 ms |
|---|---|---|
| the gate alone | 67,475 | 51 |
| a second reading (`082c751`) | 168,044 | 4 |
| with nothing between it and the call (`ad61a2a`) | 173,325 | 1 |

(The first row's drill also took a lock before it read its own clock, and it delivered far fewer frames. We did not find out why.)

**It is not zero.** We logged both our reading and the application's. Each of the three late frames in that run was fresh at ours,
and its goroutine then waited 74 to 103 ms between the two. No library can close that gap, since the application's own first
instruction can be held up too. One that must be exact has `Frame.Captured`, to compare with the clock when it uses the frame.

A second harness saw the same on a VM that had lost half its CPU: 3 frames of 933,503, up to 429 ms old. We looked for something of ours between the
reading and the call, and the compiled code has no lock, allocation or other call there. But all three came in one stall, to three viewers, which is too much for
chance in a few instructions. That harness's callback allocates before it reads its own clock, and an allocation can wait for the collector. That is the likely cause, and is not proved.

The same reading found a hole that no run had shown. A relay answers a Ping as of its arrival, by the kernel's stamp, which is on the wall clock. Were that clock
set forward while the Ping waited, the answer would understate the camera's clock, and the viewer keeps the lowest answer. The step is now taken out (`transport/udp/stamps_linux.go`).

**A wrong guess: that SIGSTOP would show it.** 114 stops of about 440 ms found no late frame even before the fix. A signal comes at any
time, mostly while the viewer sleeps, but a core is taken away only from a thread that is running.

Both clients also watch the wall clock gain on the monotonic one, which stands still while a laptop sleeps. Frames that waited through
that would otherwise pass for new. The browser's gate already read its clock at the last moment that a page has.

## On the wire

A relay starts no write more than 30 ms after deciding on it, and decides only on frames under 365 ms old. Reading that path for the
same flaw showed two holes, both in `one_feed`, and neither seen in a run:

- A feed could decide until its lease ended, and so write 30 ms beyond, where the viewer allows 10. It now stops 30 ms early.
- Workers keep no order among themselves, so a goodbye, or the word to a viewer's next relay, could overtake video that a starved
  worker still held. Both now wait for the workers.

With three relays held to one core beside three busy loops, through 15 cuts and drains, `fresh` held for 4 million packets and frames,
and `one_feed` in 2,200 cases, before these changes and after. Over ICE-TCP a relay could promise neither: the kernel sends when it can. [One feed has since been mended](../tcp/one-feed-over-tcp.md).
