# What the agent can prove of an age, and of its cause

**The problem.** Every source was LIVE, though for most a delay before the first picture cannot be seen: RTMP that was 2,042 ms old was given as 57 ms.
And the largest known part of an age was named as its cause, however small it was.

## The basis

Only `test` and RTSP with `--source-clock` are dated from capture. `TestNoAgeIsStatedThatWasNotProved` took over the inputs that no guess could pass, and runs them under both bases.

**It found that `--source-clock` was not sound either.** Between two reports, 5 s apart, the meter could put a backlog down to drift: an age from capture was up to 162 ms short,
and over 30 ms short on 11 seeds of 100. Drift is now counted as age until the next report, and none is.

Two sources owned up to their delay, and were not heard. One server chose interleaved channels of its own, so the tap now reads SETUP.
Another sent MPEG-TS, whose timestamps have nothing to do with RTP's, so the tap ties the two together at the first picture.

## No timestamps

A camera that slows down sends just what a link does that has become too thin.

| Option | Outcome |
|---|---|
| Count at a usual rate, as before | Dark at 13.3 frames a second, after a slowing, or after ten pictures left out |
| Date by arrival alone (not built) | Simplest, but the second of video after a stall would be shown, which a test rightly forbids |
| **Count while that fits, and then date by arrival** | A stall is withheld while it drains. Pictures left out cost nothing, a slowing under 3 s, and a speeding up under 8 s |

A pulled source that is far behind its count is also hung up on, which drops the queue and times the link again.
The wait before a count is given up is added picture by picture. By the clock, a stall of 3 s would have used it all up before its first late picture.

## Whose backlog it is

4K H.265 that the agent could not decode in time was reported as "the source has fallen behind". The timestamps look the same either way.
The time for which the tap is blocked would tell, but only after megabytes have queued, and only over TCP. So the agent looks twenty times a second whether
any thread of the decoder wants a core. A decoder that keeps up is sometimes idle. A backlog that grows while it never is, is ours (`busy.go`).
That needs Linux's `/proc`. Elsewhere the words say only what was measured: "the source's timestamps are 3s behind".

## The uplink

A camera 300 ms from its relay was blamed on 10 ms of decoding, since the uplink was no part of the account. The publisher now adds its round trip,
and whatever else a frame lost before it was written, which is called not known. Parts that add up to under 133 ms are named as the cause of nothing.
