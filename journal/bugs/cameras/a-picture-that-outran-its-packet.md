# A picture that outran word of its packet

**How it showed.** On a busy machine `TestPicturesThatOurDecoderHoldsBackAreCounted` counted 11 pictures of 12, for a whole minute. Every date was then a frame too young.

Found by a run of the tests beside a build.

**The cause.** ffmpeg writes a line for a packet to one pipe, and then a picture to another. The agent [counted the packets](bug-19-delay-known-and-not-counted.md) as soon as the picture began.
Where it woke to find both, it read the picture first each time, so the median was no help.

**The fix.** It counts halfway through the picture, when the line has had its turn and ffmpeg cannot have gone on to the next packet.

**The test** is that one, beside two busy loops. On one core and on two, 13 readings of 16 were short before, and none of 32 since.

**The cost.** A picture so small that half of it fits in a pipe may be dated a frame too old while a backlog is read.
