# A camera that slows to a frame a second was dark for 11 s

Found by a tester, on real processes.

**How it showed.** On a clean link, a camera went from thirty frames a second to one. Eight viewers of eight had no frame for 10.8 to 11.9 s, and were told by turns that nothing came from the camera and that it was starting.
With a frame every 2.5 s they had next to none in 35 s. A fall to two or five frames a second loses nothing, nor does one a second from the start.

**The cause,** found by reading. `media.Meter` ends a layer after three of its intervals, or 500 ms. The interval grows by only a quarter with each frame, and not at all with a gap of over 2 s.
So the layer ends between every two frames, and no start of a picture catches its keyframe.

**The fix** (`media/slowing.go`). Keyframes that alone get through a bad uplink come as seldom. But a loss is followed by a keyframe, so two long waits that each end with a delta frame are the camera's own, and the shorter becomes its interval.

A slow camera whose base layer stopped also waited thirty frames before the next was sent. That now goes by time, of which a stall counts for half a second (`upload/bare.go`).

**The tests.** `TestALayerThatSlowsToAFrameASecondStaysLive` and `TestASlowCameraWhoseOnlyCarriedLayerStopsSoonSendsTheNext`.

**The cost.** A camera that dies just after two such waits is offered for three more.

**What is left.** The agent withholds a source that slows so far for up to two of its keyframe intervals, since each of its first gaps could have held a keyframe.
