# A nearly full cluster refuses newcomers while seats are idle (open)

**How it shows.** Four relays of 8 seats, as real processes, went through six faults and a rolling upgrade with 23 viewers. Then 11 more came. In three runs 30, 31 and 31 seats were filled;
before [the last fixes](../CHANGELOG.md), all 32 were. In the first, one relay had 6 viewers and 18 standbys.

**Cause.** Not traced, so one of those fixes may have brought it.

**Test.** None yet. The same cluster in the simulator, with the upgrade but without the faults, filled every seat on 60 seeds of 60.
