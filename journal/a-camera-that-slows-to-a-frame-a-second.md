# A camera that slows to a frame a second is dark for 11 s

Found by a tester, on real processes. It is still open.

**How it showed.** On a clean link, a camera went from thirty frames a second to one. Eight viewers of eight had no frame for 10.8 to 11.9 s, and were told by turns that nothing came from the camera and that it was starting.
With a frame every 2.5 s they had next to none in 35 s. A fall to two or five frames a second loses nothing, nor does one a second from the start.

**The cause,** found by reading. `media.Meter` ends a layer after three of its intervals, or 500 ms. The interval grows by only a quarter with each frame, and not at all with a gap of over 2 s.
So the layer ends between every two frames, and no start of a picture catches its keyframe.

**What was tried.** No fix. After three long gaps in a row the meter could take the least of them for the interval. But keyframes that alone get through a bad uplink look the same, so that needs the survey.

**The test.** `TestALayerThatSlowsToAFrameASecondStaysLive` is expected to fail. It shows the meter's part: the layer ends between each of its first eleven slow frames.
