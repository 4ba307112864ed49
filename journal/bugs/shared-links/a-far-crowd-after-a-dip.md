# A far crowd stayed low for good after a dip or an outage

Found by a developer, with the generated bad spells.

**How it showed.** In [bad spells](../../decisions/lab/recovery.md). Three viewers whose frames had under 150 ms to spare shared a link that grew from 2 to 40 Mbps, or was down for 2 s. None left the base layer again.

**The cause.** Such a group's ramps stop soon after the capacity that it knows. Each miss made the next a little deeper, but never past about three times that capacity, and a ramp that finds no limit teaches nothing.
An outage in a ramp was read as a policer of 2 bits a second. Ramps then ended before they began, and behind a policer few misses were counted.

**The fix.** After three misses the group looks for the link's end, as it did at first. A ramp always reaches the base layer's rate, and a policer that is not sure has every miss counted.

**The cost.** Such a search can make a far member's frame late, as its first ramps can.

**The test.** `TestAFarCrowdDoesNotStayLowWhenItsLinkWidens`.

**What is left (open).** They are back after 39 and 50 s, and not 30: three misses and two readings take that long, and fewer would have far crowds freeze for a stray miss.
