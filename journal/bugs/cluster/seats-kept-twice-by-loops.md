# With `--loops`, a cluster with room for a failure refused standbys

Found by a tester: three relays of capacity 6 with three loops each, and 12 viewers. Only 8 to 10 had a standby, and drains ran their full 25 s, after which WebSocket viewers froze for up to 1.6 s.

**Cause.** Each loop told the others the most standbys that it had for any one neighbour, and those were added up even when they were for different neighbours.

**Fix.** Loops tell each other their standbys by neighbour, and the seats kept are the largest sum. On the same rolling restart all 12 have a standby, each relay is replaced within 6 s, as with one loop, and nobody freezes.

**Test.** `TestLoopsKeepSeatsForAnyOneNeighbourBetweenThem` fails without it.

**What it cost.** With several loops, a small map is copied whenever a seat changes hands, and summed whenever room is counted. That was not measured. One loop does as before.
