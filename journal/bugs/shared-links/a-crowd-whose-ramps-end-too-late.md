# With a top layer of over 5 Mbps, viewers at one address stayed on the base layer for good

Found by a developer, with the generated bad spells.

**How it showed.** In [bad spells](../../decisions/lab/recovery.md), and then with no spell at all. In an office of 200 Mbps, whoever joined after the others never left the base layer. Nor did anybody, once a thin link had widened.

**The cause.** A group adds up its members' readings 4.28 s into a ramp. On a link with room, a ramp goes on for 0.94 s past the top layer's edge, so from about 5 Mbps it ended after that.
The group never had a reading, and kept the capacity that it knew, or none. Its members could not climb by their own: those on low layers pad lightly, and the rest wait to be allotted.

**The fix.** A group that gets no reading, because its ramps are still going on, forgets its capacity, and each member goes by its own readings until a ramp is read in time again.

**The cost.** Six viewers of 8 Mbps whose link falls and returns pad 24% of their video. A group's tally has a new optional field, `outrun`; an older relay ignores it, and keeps the bug.

**The tests.** `TestALatecomerClimbsInARoomyOfficeWhateverTheTopLayer` and `TestACrowdClimbsWhenItsLinkWidensWhateverTheTopLayer`.

**The first fix broke crowds behind a policer.** It also cut each ramp short, in time to be read. That left the bucket unemptied, the group read room for all, and everybody took the top layer and lost it again.
So no ramp is cut. `regressions/fast-crowd-on-a-policer.yaml` fails if they are.

| Four or five viewers behind one policer: seeds that break | before either fix | with ramps cut | now |
|---|--:|--:|--:|
| A top layer of 6 Mbps, 12 seeds | 0 | 1 | 0 |
| 7 Mbps, 20 seeds of that scenario | 4 | 9 | 0 |
| 8 Mbps, 8 seeds | 5 | 2 | 2 |
| 12 Mbps, 8 seeds | 7 | 7 | 7 |
| Good picture in that last row | 84% | 64% | 84% |

**What is left (open).** The faster the layer, the more often a bucket runs out only after the readings are due. `faster-crowd-on-a-policer` is expected to fail, as it would have before either fix.
It has not been traced further. A group could add such readings up one ramp later; that has not been tried.
