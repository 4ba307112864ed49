# A crowd filled its way back at a failover

**Found by** developers, in simulation. Thirty WebSockets behind a way back of 1 Mbps lost their relay, and some had no lasting picture for 6.7 s.

**Cause.** Their activations and their dials for new standbys filled that way before a queue had stood for long enough to show a jam.

**Fix** (`failover/queue.go`). For 2 s after a viewer has lost its relay, one Ping that waits 30 ms on its way is a jam. The wait is over that line's own least round trip, less the Pong's queue, and does not count if the relay says that it read the Ping late.

| The sign, after a failover | Seeds with a gap of 0.5 s, 3 s later | Longest gap |
|---|--:|--:|
| None | 10 of 10 | 6.7 s |
| The standby had a queue, or a late answer, before the old line was left | 10 of 10 | 6.0 s |
| The failover itself | 0 of 10 | 1.2 s |
| A queue of 75 ms | 3 of 40 | 5.1 s |
| That, or an overdue Ping | 0 of 40 | 1.9 s |
| A queue of 30 ms | 0 of 40 | 2.5 s |

The second finds nothing, since a kill resets a WebSocket at once. The third would keep every viewer from a standby, and the fifth any whose link loses a Ping.
At first the wait was over the least of all lines. A relay of another region then passed for a queue, and viewers with no standby kept their cameras from going home.

**Test.** `TestACrowdThatAllButFillsItsWayBackFailsOverInTime`. It was not run on real processes.

**Cost.** A viewer whose way back jitters by 30 ms can be without a standby for up to 12 s after a failover, for 2, and reports less often for 20 s.
On real processes, with 45 ms of jitter, 51 of 90 had none 4 s later, for 1. A second failover then took 1.5 s at the median and 2.4 s at most, for 0.6 and 1.5.
