# Bug 19: delay that was known, and not counted

Found by the review of the camera's side and the check in real Chromium.

| how it showed | the cause | the fix |
|---|---|---|
| 461 ms old, given as 69 | ffmpeg's decoder holds as many pictures as the SPS says may be reordered, which no timestamp shows | `age.Holding` counts the packets that have gone in when a picture comes out |
| 1.2 s as 40 ms | x264's lookahead was read from the stream, and only warned of | it is counted, with the queue of its lookahead's thread, and kept across connections with the same SPS |
| with B-frames, 239 ms as 215 | unless its rate is fixed, x264 holds a picture to learn its length | the SPS says so, and it is counted: 239 as 248 |
| x265 over SRT, 294 ms as 135 | the same as x264's | its settings are read too: 294 as 302 |
| 1.2 s as 189 ms with `^` in a password | `net/url` refused the URL, so it went round the tap | only its host is parsed, and ffmpeg gets the rest as given |
| `--source-delay=-5s` was taken | | it is refused |

**The cost.** A recording that is pushed with `-c copy` names the lookahead that it was made with, and is now late. The new `--source-recorded` says that it is one, and the log names that flag.
Whoever gave x264's delay as `--source-delay` must take it out, or it counts twice. A URL whose host and port make no sense is refused at the start.

**The tests.** These fail without the fix: `TestPicturesThatOurDecoderHoldsBackAreCounted`, `TestWhatX264SaysThatItHoldsBackIsCounted` and `TestASourceCannotBeDeclaredYoungerThanItIs`.
Also `TestAPasswordDoesNotHideWhatASourceOwnsUpTo`, `TestX264HoldsMoreThanItsSettingsName`, `TestWhatX265SaysThatItHoldsBackIsCounted`, `TestALookaheadOutlivesAConnectionToTheSameEncoder` and `age/holding_test.go`.

**What is left** is what the stream does not reveal: another encoder's lookahead, x264's if the agent missed the stream's first packet, and x265's as ffmpeg sends it over RTSP (240 ms as 83).
Such a stream is the same, byte for byte and in its timing, as a recording's that is on time. Nor do its parameter sets tell it from a live source that is:
x264 at `medium` on four threads wrote the very SPS and PPS that it did on one with `rc-lookahead=0:sync-lookahead=0:mbtree=0`.
The wait between a pushed connection and its first picture is no measure either, since an encoder may connect before its camera has started, and a server's client never sees it.
`TestALookaheadThatTheStreamDoesNotNameIsCounted` is marked as expected to fail.

A tester once saw ffmpeg's MPEG-2, with no B-frames and in MPEG-TS, given as 148 ms old when it was 172. That seems to be the same, for one frame. With `-flags +low_delay` such a source was two frames younger (82 ms for 150),
and the agent counts only the one that its own decoder holds. The other is the encoder's, which the stream does not name. In that run the margin for decoding covered it, and no age of 121 was understated, so it has no test of its own.
