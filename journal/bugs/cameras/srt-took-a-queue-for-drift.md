# An SRT pilot stayed dark after its uplink had recovered

**Found by** an independent test of ordinary use. After a dip of 5 s, the picture came back and was then dark for 26 s on a healthy link. With two dips, 51 to 53 of 81 healthy seconds were dark.

**Cause.** The library's tracer of drift took half of the dip's queue for drift of the sender's clock, and held every packet for that much longer until its next thousand samples were in.

**Fix.** That tracer is off, in the gateway and in the agent. [Ours](../../decisions/cameras/srt-backlogs-and-drift.md#drift) follows only the drift that no queue explains. The same run now has 0 of 82 healthy seconds dark.

**On recorded LTE.** ffmpeg sent 2 Mbps at 270p through a proxy that played the uplink's trace, with a round trip of 50 ms and a queue of 500 kB. These are the seconds with no frame, in single runs of 97 s.

| Uplink | SRT before | SRT | RTMP |
|---|--:|--:|--:|
| `Verizon-LTE-short.up` | 58 | 15 | 18 |
| `Verizon-LTE-driving.up` | | 13 | 14 |
| `TMobile-LTE-short.up` | | 4 | |

In each dark second that is left, the link carried nothing, or its own queue reached 400 ms. None was dark while the link carried the stream in time.

**Tests.** `TestOnlyDriftThatNoQueueExplainsMovesSRTsClock`, `TestSRTsPacketsAreTimedByOurOwnFigureForDrift` and `TestNoSRTConnectionHasTheLibrarysTracerOfDrift`.

**Cost.** The correction lags true drift by about half a minute, which is 3 ms for a clock that is off by 0.01%.
