# Two scenarios passed with no picture at all

Found by the audit of tests and documents.

**How it showed.** With no frame delivered, `rfc8867/5.6` and `5.7` passed.

**Cause.** In 5.7 no time counts as feasible, so nothing is owed. In 5.6 darkness breaks `base_flows` no more often than its row allows.

**Fix.** Every scenario must deliver frames, and those two at least four fifths of what they do today (2,891 and 11,401). That stands beside the counts, and not in their place.

**Test.** `TestNoScenarioPassesWithNoPictureAtAll`.
