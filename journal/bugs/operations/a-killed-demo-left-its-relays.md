# `kill -9` of the demo left its relays running

Found by a tester.

**Cause.** Only the demo's own code ended them, unlike those of a drill.

**Fix.** On Linux the kernel ends them with the demo. macOS has no such signal, so there each is started under the keeper that the agent's ffmpeg has (`base/orphan`). That was run on Linux with macOS's file in the place of its own: three relays outlived the demo before, and none after. It has not been run on macOS.

**Test.** `TestADemoThatIsKilledLeavesNoRelay` fails without it.

**What it cost.** A thread for each relay.
