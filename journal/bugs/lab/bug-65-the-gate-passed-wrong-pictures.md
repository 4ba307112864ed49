# The survey's gate passed wrong pictures

Found by the audit of tests and documents.

**How it showed.** With `decodable`, `fresh`, `one_feed` or `safe_restart` broken in a tenth of its 580 cases, the gate passed.

**Cause.** It counted such a case as one more that was broken, and allows a share of those.

**Fix.** One such case fails it, under either reading.

**What is left.** Its other limits date from the first layer policy: 18.9% of cases may break, where about 7.6% do. `make survey-limits` is to be run once the layer bugs are mended.

**Test.** `TestOneWrongPictureFailsTheGate`.
