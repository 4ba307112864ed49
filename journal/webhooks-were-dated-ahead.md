# One wrong clock misdated a camera's webhooks for good

**Found by** a review of the design.

**How it showed.** A relay whose clock was a day ahead judged an event. Every later event of that camera was dated a day ahead too, from any relay.

**Cause.** An event took the judge's clock, and the next must be later, since receivers are told to go by the latest `timestamp`.

**Fix.** Each relay gives its clock with its sightings. A judge that is over 5 s ahead of most dates events, and forgets them, by theirs. It is never taken ahead, since an early date misdates no other event.

**What cannot be mended.** With one or two relays nobody can outvote the clock. Once a receiver may have that event, a true `timestamp` on the next would leave it with the false state.
So the next has the true time in a new field, `observed`. Its `timestamp` stays ahead: `TestATimestampIsTrueAfterALoneRelaysClockWasAhead` is expected to fail.

**Not taken.** To date an undelivered event anew: a receiver may have handled a request that timed out. To go by the monotonic clock: it stands still in a paused machine, and cannot tell a clock that is set wrong from one that is set right.

**Tests.** `TestAnEventIsDatedByTheClocksOfMostRelays`, `TestAnEventUnderAClockThatWasAheadMisdatesNoLaterOne` and, on real sockets, `TestAJudgeWhoseClockIsAheadDatesWebhooksByTheOthers`. No machine's clock was set.

**Cost.** One number in each relay's answer, and one optional field in the file of events. An older relay has no vote, and sends no `observed`.
