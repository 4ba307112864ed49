# A relay that knew no other said that no pilot was there

**Found by** an independent test. Its list of cameras was incomplete, but a direction got `no_pilot`, after which the expert's page asks nobody else.

**Cause.** Directions took the relays that were known for all.

**Fix.** Whenever the catalogue may lack relays, or names one that is not asked, one more relay counts as unreached.

**Test.** `TestARelayThatKnowsNoOtherDeniesNoPilot`.

**Cost.** None.
