# A viewing had time that was not watched

**Found by** an independent test of the operator's tools, and of the pages. A hop from one camera and back counted the time between twice, as lost records. A paused relay ended a viewing when it woke. A viewer's own outage passed for a lost record, and left them last among the worst off.

**Cause.** All visits to a camera were one viewing, and every hole was `unknown`. The first sample after a pause has viewers who have left. The last two minutes were kept by session.

**Fix.** A viewing is cut where its player was on another camera, or hung up while all relays' records are at hand. A hole after the viewer was unheard is a stop, on the same condition. A sample after a pause counts only if the next bears it out. The last two minutes follow a player to its next session on that relay.

**Tests.** `TestAViewingHasOnlyTimeThatWasWatched`, `TestAViewersOutageCountsThoughItComesBackOnAnotherSession`.

**Cost, and what is left.** A later visit's id ends in `@` and its time. The two minutes still start again on another relay.
