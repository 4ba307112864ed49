# Bug 43, in part: `kill -9` of the agent left an ffmpeg behind

Found by the review of the camera's side, the second run of the reviews' cases and the review of the relay.

**How it showed.** An ffmpeg that was waiting for a source (`udp://`, or SRT) outlived the agent, and kept its port.

**The cause.** A child learnt of the agent's end only from a broken pipe, and an idle one writes nothing.

**The fix.** On Linux the kernel now ends each child with the agent (`camera/child_linux.go`). It costs nothing.

macOS has no such signal. There each ffmpeg starts in the process group of a shell, which reads a pipe from the agent and kills the group when that closes (`camera/keeper.go`).
It costs one idle shell for each ffmpeg.

**The tests.** `TestAnAgentThatIsKilledLeavesNoFFmpeg` and `TestAKeeperEndsTheFFmpegOfAnAgentThatIsKilled` fail without the fixes. `TestAKeeperEndsWithItsFFmpeg` shows that no shell is left.
The keeper was run on Linux, with the kernel's signal off, and only compiled for macOS.
