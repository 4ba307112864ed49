# `kill -9` of the demo left its relays running

Found by a tester.

**Cause.** Only the demo's own code ended them, unlike those of a drill.

**Fix.** On Linux the kernel ends them with the demo. Other systems have no such signal, and there they are still left.

**Test.** `TestADemoThatIsKilledLeavesNoRelay` fails without it.

**What it cost.** A thread for each relay.
