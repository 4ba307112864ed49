# What each send costs, and what would make it cheaper

**The problem.** We wanted 1.5 times the top-layer viewers on a core, 1.75 times the fleet's mix, and half the cost of a standby and of feedback. **We reached none of those.**
The best build gave 1.22 to 1.29 times, and nearly all of that came from SRTP and a cipher of our own. We do not ship those: cryptography should come from well-kept libraries.

Figures are viewers a core, from two or three runs of `steadycast bench` with 300 viewers at the same moment, sharing four or seven cores of a busy EPYC machine with their clients.
Each is one pair, and is good to about 3%. "Top" is `--zipf 1.1`, and "fleet" is `--mix fleet`. [The performance page](../../../docs/performance.md#what-is-left-above-the-roofline) has the profile.

## Each change by itself

| | top | fleet | |
|---|---|---|---|
| Acknowledgements leave with a frame or a control message | +4% | +2% | kept, though that is hardly above the noise |
| [SRTP and DTLS records framed by us](each-send-srtp.diff), with Go's cipher, and the keys held within the session | not paired | +13% | not shipped |
| [AES-GCM on four blocks at a time](each-send-cipher.diff), on top of that | +4% | +6% | not shipped. 1,200 bytes took 170 and 173 ns, against Go's 377 and 425 |
| A profile-guided build | not run | +4% | not used; see below |
| Ten reports a second, and not twenty | not run | +15% | only measured: it changes every simulated run, and the survey has not judged it |
| Turns 2 ms apart | not run | +2% | the median delay rose from 1.0 to 1.7 ms |
| The loop writes 1,000 packets a turn by itself, and not 400 | +3%; alternately, -4% | not run | p99 was worse in both |
| The same, with 1,500 | +2%, +3% | not run | the median delay rose by a fifth |
| The loop keeps to one thread | 0% | -2% | |
| Prefetching sessions, feeds and ingest in stages, for all of a read's messages | -3% | +2%, -1% | removed |
| [Prefetching Pion's state](each-send-footprint.diff), found by reflection | not run | -1% | |

The two diffs of cryptography apply to `04bb6c2b`, as does the last. They come with their tests, which hold the cipher to Go's at every size and SRTP to Pion's byte for byte. Chromium and Firefox played and published through them.

| against `b42cf987` | top | fleet | an idle standby's cost |
|---|---|---|---|
| with both diffs, and the loop sealing | 1.22; alternately, 1.29 | 1.26† | 0.77 |
| with Pion, and the loop sealing | 0.96†; alternately, 1.01, 0.94 and 0.98 | 1.05 | 0.94 |
| as shipped | 0.97 (200 viewers), 0.97, 1.00, 0.97 | 0.99, 0.95 | 0.90, 0.92 |

† The four cores were short, and the bench did not count the run.

**So what we ship is no faster than `b42cf987`, and may be 3% slower.** The last row also holds other work of the same day: by the two profiles, choosing a layer and a carrier had each grown by about 1% of the whole, and so had collecting garbage.

Also kept, and each too small to measure apart: a train is one piece for the kernel to copy; a loop that has rested polls once and not twice; a viewer's turn fetches no closure;
and a track's buffers lie side by side, at 1,200 bytes each and not 1,280.

## One copy

With our own cipher a packet was sealed for about what it cost to put it aside for a worker. So [the loop sealed each where it would be written from](each-send-one-copy.diff), and workers only wrote. With 400 viewers of one camera the loop was no busier for it.
With Pion, sealing is an eighth of the whole cost, and all of it then fell on the loop. The copy that was saved is under 1%. Workers seal again.

## Acknowledgements

A train's packets are all of one size but the last. A Pong and an acknowledgement therefore always make one, with the larger first. A frame and an acknowledgement do only if the frame's last packet is full.
Otherwise the acknowledgement follows in the same system call, while the kernel's state for that viewer is still in the cache. On the top layer 1,030 a second shared a train, and 2,440 did not.

Padding the last packet would let the rest ride, for about 2% by the profile. We did not build it: today's viewers take a padded packet to hold no video.
Nor did we acknowledge less often. None is later than it was, so a browser's retransmission timer is no nearer.

## The frame as the unit of the feed

Not built. All of the feed's sending is 6% of the cost, and a third of that is paid once a frame already. Each packet's pace depends on the bytes in flight before it, so one decision for a frame would change every simulated run, for 4% at the very most.

## A profile-guided build

Take `--profile` of both loads, merge them with `go tool pprof -proto`, and build with `-pgo`. Every dependency is then compiled again, which took 2.8 minutes of CPU, and would for each kind of build: plain, with the race detector, and for each system.
Tests build the binary on two cores, so there is no `default.pgo`.

## Memory

Half of the live heap is the cameras' last 400 ms, at 500 KiB each. Rings that are not a power of two long would save about a quarter of that, but would change which packets a late reader still finds, and so the simulated runs.
Most of the rest is the collector's room. At 40% a viewer took 274 to 295 KiB before these changes, and at a fixed 15% it took 222.
A build that gave the collector 64 MiB while viewers joined held 262 to 290, since the keys left among that garbage kept its pages in use. As shipped it holds 222 and 227.

But at 15%, 2,000 idle standbys were collected every second. So the room is now also about half of the bytes that hold pointers. In four pairs a standby then cost 68 to 77 us a second, for 83 to 89. Joins changed by -1 to +3%, and refusals by -12 to +8%.

## Wrong guesses

- That a cache miss which shows in the profile is a saving if it is prefetched. Time moved into the prefetch instruction, which reached 4.6% of the profile. A report touches 7.5 KiB of a feed, and only touching less will help.
- That the first gain of 1.22 was spread over all the changes made together. Taken apart, it was the cryptography.
- That it does not matter which build makes the load. A relay run from the same file as its clients took about 4% more joins, in six pairs of six, perhaps because they share code in the cache. Use a third build.
- That waking is a large fixed cost of each turn. Half as many turns gained 2%.
- That p99 with pacing had grown worse since `b42cf987`. Run together, the two gave 10.8 and 10.7 ms on the fleet's mix. On the top layer either may be the worse, by far more than that difference, so this machine could not settle it.
