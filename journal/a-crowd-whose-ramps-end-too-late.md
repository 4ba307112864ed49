# With a top layer of over 5 Mbps, viewers at one address stayed on the base layer for good

**How it showed.** In [bad spells](recovery.md), and then with no spell at all. In an office of 200 Mbps, whoever joined after the others never left the base layer. Nor did anybody, once a thin link had widened.

**The cause.** A group adds up its members' readings 4.28 s into a ramp. On a link with room, a ramp goes on for 0.94 s past the top layer's edge, so from about 5 Mbps it ended after that.
The group never had a reading, and kept the capacity that it knew, or none. Its members could not climb by their own: those on low layers pad lightly, and the rest wait to be allotted.

**The fix.** A ramp is cut short in time to be read (`endInTime`). Where even the edge lies too late, from about 14 Mbps, a group that gets no reading forgets its capacity, and each member goes by its own readings until a ramp is read in time again.

**The cost.** For such layers a ramp empties less of a policer's bucket. A group's tally has a new optional field, `outrun`; an older relay ignores it, and keeps the bug.

**The tests.** `TestALatecomerClimbsInARoomyOfficeWhateverTheTopLayer` and `TestACrowdClimbsWhenItsLinkWidensWhateverTheTopLayer`.
