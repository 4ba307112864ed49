# History was lost to replacements, and to many restarts

**Found by** an independent test of the operator's tools. Three relays were replaced in good order, and the first one's viewings were gone. After 256 restarts of a lone relay, a viewing that was on its disk was in no answer.

**Cause.** Copies were made only of relays that were up. And a store kept 256 intervals for each relay, outside which nothing was fetched.

**Fix.** A relay that has gone still has two keepers, by its place among the addresses. Whoever has its record offers it to them, as members change and at the end of a drain (`server/historycopies.go`). The holder offers, since for keepers to ask every relay would cost a request for each pair just after a failure. A store keeps 4,096 intervals, and what lies outside them is still fetched, beside a gap.

**Tests.** `TestEventsAndHistoryOutliveTheReplacementOfEveryRelay`, `TestARelayThatIsGoneStillHasKeepers`, `TestAViewingOutlastsAnyNumberOfRestarts`.

**Cost, and what is left.** Records of relays that have gone count toward `--history-mb`.
