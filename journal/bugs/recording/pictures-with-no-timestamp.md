# Pictures of MPEG-TS with no timestamp shared the last one's

**Found by** an independent test of recording, [in a pipe](../cameras/a-pipe-with-sparse-timestamps.md). By SRT, UDP or TCP, frames were lost or garbled with exit status 0, and the live picture was withheld.

**Cause.** A PES packet with no timestamp was taken for more of the last picture.

**Fix** (`ingest/unstamped.go`). A picture's DTS is counted on from the last that came, at the median rate of the last three intervals. Its PTS follows from its order count, whose stride is the greatest common divisor of those seen. Several pictures in one PES packet are parted.
To wait for the next timestamp and interpolate would be exact for uneven rates, but would add up to 0.7 s to every age. So pictures wait only at the start and after a loss.

**A wrong guess:** that an IDR picture's order count is zero. x264 gives 1 when the bottom field comes first, which halved the stride.

**Tests.** `TestAPictureWithNoTimestampIsGivenItsOwn` (ten encoders, to the millisecond) and the others in its file. On the real programs, with B-frames and one timestamp in seven, all 360 frames were recorded bit for bit.

**A fault of the fix,** found by an independent test of it. When the rate doubled, the count ran ahead, and all earlier frames were recorded up to 0.33 s early. Without B-frames, no picture is now counted ahead of its arrival: `TestNoPictureIsCountedAheadOfItsArrivalUnlessItCameInARush`.

**Cost, and what is left.** Where the rate is uneven, or the source pauses, a counted picture is out by as much until the next timestamp. B-frames of MPEG-4, or of H.264 with order counts of type 1, are counted in the order of decoding.
