# Six older plans of faults, run again

An independent check ran these on real processes at `244ad1e0`, and nothing in them had been traced. Each was run again at `1d97320e`.

| Plan | Then | Now | What that is |
|---|---|---|---|
| Each single fault | Ours held. 15 of 30 failovers of stock players took over 3 s | Ours held: 94 failovers, in 1.6 s at most. 15 of 29 | A stock player must find by itself that its relay has gone |
| A crowd | Held | Held | |
| A saved file | It decodes | It decodes | |
| Overlapping faults | A join of 2.09 s. A status that stayed "best" in an outage. 31 late frames at stock players | A join of 2.08 s. The status held. 9 | The join has UDP blocked, at a round trip of 120 ms |
| Stock players and a stock encoder | 316 late frames. A picture back 2.9 and 6 s after its uplink. 11 keyframes in 2.3 s | 206. After 2.5 and 3.1 s. The keyframes held | The late frames that were looked at went to players with no transport-wide feedback. None left a relay late. That uplink queues for 2 s |
| Round trips of 300 to 440 ms | 8 of 14 off their layer, 11 slow joins, freezes of up to 3.3 s | 7, 11 and 2.1 s. All 81 failovers were in time | The rows on `--max-asymmetry` and on far joins |

No viewer of ours got a wrong or late frame. But for the time that a stock player takes to dial again, all that still breaks is among [the known issues](../../../docs/known-issues.md), and nothing was fixed for these plans.

**Two false alarms.** The plans shared one state directory, so each one's history had the last one's viewings. And the crowd's first run lacked 200 ms of every viewer's record, when the machine's disk was full.
