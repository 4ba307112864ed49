# Which picture is ffmpeg complaining of?

**The problem.** With ffmpeg 9 on busy cores, a keyframe of MPEG-4 that had lost a part [was shown once in 300 losses](../../decisions/cameras/reading-a-picture-to-its-end.md), though ffmpeg complained of it.
And several tests of losses failed with 9 the other way, by withholding up to 25 whole pictures before each loss.

**The cause** was one. The agent kept a single state, broken or not, and placed each complaint two packets after the last that it had heard of. That fits ffmpeg 5.1, which does one thing at a time.
From version 7 the demuxer, the decoder, the filters and each output have a thread. Word of a packet was seen 25 pictures ahead of its picture. It can also be behind, and a keyframe then mended its own damage.

| tried | outcome |
|---|---|
| A verdict for each packet, kept until its picture comes out | No picture is withheld for a later packet's loss. Kept |
| A complaint spoils every packet that has been heard of, and ten more | Safe, but in a burst it reached the next keyframe, and cost a second group |
| Complaints come in the same pipe as the pictures' timestamps, and spoil the next ten pictures to come out, plus the B-frames | Kept. It needs no word of the packets. Ten is ffmpeg's queue of eight after its decoder, and one in hand at each end |

**The cost.** A keyframe that comes within ten pictures of a complaint mends nothing, with 5.1 too, where two would do.

**A wrong guess.** That each complaint is news. From 7.1, ffmpeg says `corrupt decoded frame` of every picture of H.265 that is built on a missing one, right up to the keyframe,
which was then always among the next ten. That line is now matched with its own picture, and ignored if that is known to be damaged for such a reason.

`TestAComplaintIsHeldAgainstItsPictureWhicheverThreadIsAhead` has each order of the threads.
