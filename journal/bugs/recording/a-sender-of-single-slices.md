# A sender of single slices lost its first group of pictures, and its last picture

**Found by** an independent test. An RTMP pilot sent each of a picture's four slices as a message. Frames 0 to 59 were garbled, the last was missing, and the exit status was 0. An RTSP camera that set no marker lost its last picture too.

**Cause.** The first end mark was believed, so a quarter of the first keyframe went as a whole picture. Only MPEG-TS let go of an open picture at the connection's end.

**Fix.** A stream's first keyframe is read to its end at its mark. If it is not whole, it waits for the next picture, and a second mark within it shows that marks mean nothing. RTMP, FLV and RTP now judge their last picture as MPEG-TS does.

Holding every first picture for the next would have cost the slowest cameras seconds at each join.

**Test.** `TestASenderThatMarksEachSliceOrNoPictureLosesNeitherItsFirstNorItsLast`.

**Cost.** The first keyframe's entropy code is read once more.
