# A healthy edge was silent on later pages

**Found by** an independent test of the fix by which an edge leaves a relay that is cut off.

**Cause.** The edge tried other relays with a whole report. Each kept that for a day, and showed it as ever older.

**Fix.** Such a report is marked as a probe, and its figures are not kept.

**Test.** `TestAnEdgesProbeLeavesNoRow`.
