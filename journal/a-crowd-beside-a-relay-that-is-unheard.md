# A crowd is miscounted while one of its relays is unheard (open)

Found by a tester of [bug 44's fix](bug-44-a-crowd-without-nats.md). The code before that fix does the same in simulation. On real processes it froze in 1 run of 5, and now in 4 of 5, so that fix may have made it worse.

**How it shows.** 24 viewers share an uplink, and the relay of half of them is cut from the cluster, or from NATS alone. 12 s later the other relays lift their viewers, and 13 to 20 of the 24 freeze for up to 0.9 s.
A site's stated capacity is exceeded, by up to 9%. When the relay is heard again, the whole crowd can fall to the base layer for 7 to 16 s.

**Cause,** by reading. The others let its tally expire (`share/group.go`), and take their own viewers for the whole crowd. What they then learn of the link is later divided among all.

**Not fixed, and no fix was tried.** They could keep its last tally for as long as it may be serving, as a relay that hears nobody does.

**Test.** `TestThePromisesHoldWhereABugIsKnown`: `crowd-beside-a-cut-off-relay`, expected to fail. It shows the freezes, and not the fall at the return.
