# MPEG-TS with large keyframes takes 40 s to be shown

Found by a tester of the clients. **Open.**

**How it shows.** With a keyframe of over 200 kB every second, by `udp://` or SRT, the first picture takes 34 to 45 s, and ages are a frame too high.

**The cause,** inferred from that threshold. ffmpeg hands on the first 200 KiB at once, so the picture before leaves its parser a frame early. Only those pictures then touch the floor by which a source proves its pace.

**What could mend it.** `-max_packet_size`, which every other format refuses, so that a source would have to be hung up on to learn its container; or a proof that may stand on a second level. Neither has been tried.

**The test.** `TestOnePictureASecondThatComesAFrameEarlyDoesNotHoldUpTheProof` is expected to fail.
