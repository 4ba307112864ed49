# A thin member's pulls from several relays flapped

Found by an independent study of edges in the simulator.

**How it showed.** A member behind 11 Mbps pulled five cameras from as many relays. Each found the same room, and all climbed into it.

**The cause.** Only the pulls that one relay serves took turns, and only an edge told its senders what else crosses.

**The fix.** While pulls from several relays of one region lack room, a member tells those senders what an edge would. A pull that has never lacked room is told nothing, and one relay's shortage alone changes nothing for another's.

| what senders are told, seeds 1-12 | good picture | changes a minute | seeds that break |
|---|--:|--:|--:|
| nothing (seeds 1-6) | 87.8% | 3.6 | 6 of 6 |
| turns, and the rate of the pulls that are short | 92.5% | 1.6 | 11 |
| and the fewest layers of any | 94.0% | 2.0 | 12 |
| turns, and the rate of all | 96.0% | 0.9 | 4 |
| and the fewest layers of any | 98.1% | 0.8 | 2 |

The last was kept. On seeds 901-920 it gives 97.6% and 0.9, and 14 keep every promise. `steady` breaks on two.

**The test.** `TestAThinMembersPullsFromSeveralRelaysClimbInTurn`. It was not run on real processes.

**What is left.** In four of those seeds a camera stays a layer low, because a pull that took the top layer first never lacks room, and so is never told to give way.
To tell those too, by deleting the first test of `reviewLink`, takes seeds 901-912 from 5 that break to 2, and their good picture from 96.1% to 99.8%. To go on telling while only one relay's pulls are short adds nothing.
It is not in, since it would spread this mistake to every healthy relay of the region: two relays of a region that are each thin for a reason of their own are taken to share a link.
