# Lists denied a second publisher after a failover

**The problem.** Two publishers had one name. The one that was shown failed over to a relay that had not heard of the other. That relay claimed the camera as uncontested, and its claim beat the old one.
On real processes, lists then had neither `contested` nor `contested_unknown` for about half a second, in 2 of 12 moves. A dry claim, which a list strips to its name, had the same effect.
So did a second publisher that had just begun on another relay, until the two relays had asked each other.

| Option | |
|---|---|
| Ask the other relays before claiming | It would delay every failover, for a flag. Not tried |
| The publisher carries word of its rival to its next relay | A stock encoder cannot. Not tried |
| Every new claim is in doubt for some seconds | True, but every start and failover would raise the flag. Not tried |
| **Each relay remembers which names have been claimed as contested** | Chosen. It needs no new message, so it works beside older relays |

A dispute opens at a contested claim, or at a second claim that is no move. It closes about 5 s after the last relay that knew of both has stopped saying so (`cluster/disputes.go`).
At first it closed at once if that relay said that one had gone. That was a wrong guess: on real processes the one that had gone was between two relays, and 2 of 12 moves still had lists with neither flag.
Then it remembered only the last relay to say so, and one list in 2,252 had neither, after that relay's lingering claim had ended before the true one.
The cost is that a camera which restarts on another relay, while its old claim still stands, is listed with `contested_unknown` for 5 s.
