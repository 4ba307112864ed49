# ffmpeg's first keyframe by WHIP is too old to show (open)

Found by an independent test of the clients. With a keyframe every 5 s, the picture began at the second.

**What was tried.** A waiting viewer's feed started from a stock encoder's newest keyframe, however far back that was. On real processes it mended none of nine starts.

**The cause.** A trace gave the keyframe's age when it was let through, after the 200 ms in which an encoder must show that it keeps pace.

| ffmpeg 9 | its age |
|---|--:|
| `-re` | 1,030 ms |
| `-re -readrate_initial_burst 0.001` | 460 to 500 ms |

The frames behind it come in a rush, so it had waited in ffmpeg, most likely through the handshake. To show it would break the promise of 400 ms. To show it without the proof of pace would show any backlog as live.
ffmpeg makes no keyframe on request, so only a shorter interval helps.

**What is left.** An encoder that begins to encode after its handshake, and ignores requests, would gain by that change. None was at hand. `TestAWaitingViewerStartsOnAKeyframeThatWaitedForItsEncoderToKeepPace` is expected to fail.
