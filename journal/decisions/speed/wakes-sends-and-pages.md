# Wakes, small sends and huge pages

**The problem.** After [the last attempt](each-send.md) a core carried 1.07 times the top-layer viewers of `b42cf987`, where we wanted 1.5, and an idle standby cost 1.4 times as much, where we wanted half.
A standby is now cheaper than it was there. **The other targets are still missed**, and [the profile](../../../docs/performance.md#what-is-left-above-the-roofline) has no part of ours that could close the gap.

## Viewers a core, each change by itself

Builds ran at the same moment on a quiet 32-core VM, each with 300 pages on four or five cores of its own, and changed cores between runs.
Each figure is the mean of three pairs, or of six for the first, and is good to about 3%.

| | top | fleet | |
|---|--:|--:|---|
| Huge pages are mended | +6% | +3% | kept. On a busy host the fleet's mix gained 11%, in one pair |
| On a calm channel, acknowledgements wait for a Pong | 0% | +8% | kept. With the next, sends fell from 53 to 43 a second for each viewer |
| A FORWARD-TSN from far behind is not answered at once | | | kept; not measured apart. Only our own SCTP sends those, so it helps the bench and no browser |
| One copy, into a batch of a fixed size | +1% | +6% | kept: it is less code, and a stall makes less garbage |
| A session holds its path and channel within itself | -3% | +4% | kept, though that is noise |
| The loop writes 1,500 packets a turn, and not 400 | +1% | -3% | p99 rose from 7.4 to 9.8 ms |
| A second worker is woken only when the first has four batches | 0% | -7% | |
| The loop writes 64 packets at a time, and not 24 | +1% | -2% | |

All but the first are against the same three runs, whose fleet's mix was lucky once (781, beside 673 to 713). Take about 3 points off that column's gains and losses.

## Huge pages

A relay asks for them when it starts, and we had believed that it kept them. Ten seconds after 300 viewers had joined, 6 to 12 MB of its 60 were on them.
Go gives free pages back, which splits the huge page that they are in, and the kernel mends eight in ten seconds for the whole machine.
With none at all a relay carried 4 to 15% fewer again, in three pairs.

Go has no switch for that. So every 3 s, if what Go has given back has changed, the relay asks the kernel to collapse each huge page that is at least half in use.
Doing so from an eighth gained no more. Memory for each viewer rose by under 5 KiB. We found this only because `12c7ac3` seemed a fifth faster in turns; in one pair side by side it was not (672 for 665), and we have not settled that.

## An idle standby

Two thousand standbys wake four loops, and each woke every millisecond for one Ping or none. On these VMs a wake costs about as much as the Ping does.
These ran side by side on a busy machine.

| | us a second | of `b42cf987`'s |
|---|--:|--:|
| An idle loop rests for 10 ms | 74, 73 | 0.86, 0.90 |
| The same by `time.Sleep`, all on one beat | 81 | 0.94 |
| **The first loop takes the others' turns too** | 60 | 0.74 |

Go interrupts a goroutine that has kept its thread for 10 ms, which was a quarter of the cost with four such threads. By `time.Sleep` its scheduler cost as much in waking them.
Three quarters of what is left is the Ping, the ICE check and their answers. The price is that a relay with no video answers up to 10 ms later, until the first handshake or packet of video.

A loop with video also no longer tells Go of a sleep of under 4 ms. The scheduler's monitor fell from about 3% of the profile to 1.2%.

## The frame as the unit

[We built it](wakes-sends-and-pages-frame.diff): on a clean link one decision and one pace serve all of a frame's packets but the last. The feed's sending fell from 6.4% of the profile to 5.6%.
What remains is headers, and the ledger and log, in which a report needs each packet anyway. For 0.8% the real relay would have decided otherwise than the simulated one, so it is not shipped.

Fetching a viewer's session along with its feed gained nothing. Fetching the place in the batch for the packet after next gained 0.7% by the profile, and is kept.

## Joins

Unchanged. TLS is 17% of one, Pion's handshake about 22%, the loop 19%, allocating 12% and Go's scheduler 9%, and nothing within those is over 7%. [The earlier entry](storms-of-joins.md) says what twice would take.

## Acknowledgements

A Pong leaves every 250 ms, and Chromium gives up on a message after 400 ms at the soonest, as we recall its source. So one lost acknowledgement can now time a report out, where it took three.
The browser then sends a FORWARD-TSN. That, or any gap, is acknowledged at once, and brings back the 100 ms for the next hundred messages.
