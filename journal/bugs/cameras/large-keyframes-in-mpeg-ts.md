# MPEG-TS with large keyframes took 40 s to be shown

Found by a tester of the clients.

**How it showed.** With a keyframe of over 200 kB every second, by `udp://` or SRT, the first picture took 30 to 45 s.

**The cause.** ffmpeg hands on the first 200 KiB at once, so the picture before leaves its parser a frame early. Only those pictures then touched the floor by which a source proves its pace.

**The fix.** The agent counts such packets. For the proof, a picture that stands out as early is put off by up to a step, if a large packet is heard of within three more (`backlog/early.go`).
If none is, it counts as it came, and nothing is proved meanwhile. A floor that such a picture has set is given up after 3 s, unless others come near it. Ages still go by the earliest picture, and a source with no such packet is judged as before.

**What else was tried.** To put off every lone early picture, with no regard to the packets, let a backlog that wanders pass, and darkened healthy sources on a noisy link.
`-max_packet_size` is refused by every other format, and a source that pushes may not call again once it has been hung up on to learn its container.

**The tests.** `TestOnePictureASecondThatComesAFrameEarlyDoesNotHoldUpTheProof` and `TestAnEarlyPictureThatWasNotKnownForOneIsSoonForgotten` fail without it. `TestEarlyPicturesHideNoBacklogThatDrains` and `TestEarlyPicturesHideNoBacklogThatWanders` hold it to the proof's purpose.

With real processes and keyframes of 330 kB, the first picture by `udp://` or SRT came after 2 s, as with small keyframes, where it had taken 30 s.

**The cost.** Such a source's ages are still a frame too high. And like any other it can now be shown while a backlog drains within its link's jitter, which is a known issue; its darkness hid that.
Over 100 seeds each of 60 mixes of frame rate, drain and jitter, that is about as long as with small keyframes: the same on a quiet link, and at worst 17 s of 40 against 11 s.
