# A gateway would not wait for its disk

**Found by** an independent test of the operator's tools.

A gateway exited with 2 if its disk was mounted late, and by neither fstab nor a mount unit. Only an agent noted where it had recorded. A gateway now does too: `TestAGatewayWaitsForADirectoryThatItHasUsed`.

**Cost.** Its unit must be installed again.
