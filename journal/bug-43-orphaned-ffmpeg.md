# Bug 43, in part: `kill -9` of the agent left an ffmpeg behind

**How it showed.** An ffmpeg that was waiting for a source (`udp://`, or SRT) outlived the agent, and kept its port.

**The cause.** A child learnt of the agent's end only from a broken pipe, and an idle one writes nothing.

**The fix.** On Linux the kernel now ends each child with the agent (`camera/child_linux.go`). It costs nothing.

**The test.** `TestAnAgentThatIsKilledLeavesNoFFmpeg` fails without the fix.

**What is left.** macOS has no such signal.
