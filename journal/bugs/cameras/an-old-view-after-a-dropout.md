# After a dropout on a source's link, the view from before it passed for live

Found by a tester of the clients.

**How it showed.** A `udp://` or `rtp://` source lost 0.5 s, or an SRT one 2 s, while its view changed. Viewers got the old view at 30 frames a second for up to 8.5 s, as 115 to 240 ms old. That was so in 12 dropouts of 12.

**The cause.** ffmpeg patches what is missing with the last picture that it has, and builds the next ones on that. They bear new timestamps, and nothing looked at loss.

**The fix.** From a loss until a keyframe has mended it, no picture is sent, and the log says why (`camera/loss.go`, `age/damage.go`). H.264's gradual refresh takes two recovery points.
A loss is told by ffmpeg's flag on MPEG-TS, or by its word of RTP or of a bare stream. MPEG-TS counts to sixteen, so a gap in the timestamps counts too if the tap or libsrt has just seen anything go missing.
So does one at which H.264's frame numbers skip, which shows a loss before a server (`sequence.go`, `TestALossBeforeTheContainerWasMadeIsNoticed`).
A gap alone does not, since healthy encoders leave pictures out. After 20 s with no keyframe the agent connects again. The tester's nine dropouts then showed no old view.

**The cost.** Darkness in place of a smear, for as long as the source's next keyframe takes: 8 s at x264's default. On a link that loses a packet in most keyframe periods there is little picture.

**The tests.** `TestTheViewFromBeforeADropoutIsNotShownAsLive` shows 45 old frames without the fix. Also `TestPicturesAreDamagedFromALossUntilAKeyframeHasMendedIt`, `TestAConnectionThatStaysDamagedIsGivenUp` and `TestAMissingDatagramSkipsACount`.

**What is left.** A loss that no count shows: `TestALossThatNoCountShowsIsNoticed` is expected to fail. A transcoder upstream leaves no sign at all. A picture cannot tell that part of the one before it is missing, and neither can a count that has come round.

**H.265 before a server** was mended later. It counts no pictures, but each names those that a decoder is to keep. One that is built on a picture which went missing at a gap in the timestamps now shows a loss (`references.go`).
`TestALossOfH265BeforeTheContainerWasMadeIsNoticed` fails without that. With real processes, four such losses showed 125 garbled frames by `udp://` and 149 by RTSP, and now none, at the cost of darkness until each next keyframe.
An encoder that only leaves pictures out lost nothing. A header that derives its set from another is not followed, and sets in the SPS, which encoders in hardware use, were tried only on made-up headers.
