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

## Later: order and time became two fields

The claim that this could not be mended assumed that one field must be both the order and the time. Events now have `sequence`, which is the number that `timestamp` used to be made of, and `timestamp` is the time of judging. `observed` has gone. The file of events and the relays' messages are unchanged.

| Option | Receivers that go by the latest `timestamp` | Chosen |
|---|---|---|
| `timestamp` is always the judge's clock | Keep a false state whenever two judges' clocks differ by more than two events lie apart, and ignore a correction, which can have its event's own time | no |
| It follows the camera's last if that is at most 5 s ahead | Work as before, unless a clock was wrong by more than that | yes |
| A counter from 1 as `sequence` | - | no: two sides of a cut count alike, and a cluster that loses its disks would start again below what the receiver has |

A first version made one case worse. A judge whose clock was a day behind used to state the last event's time, and would now have stated yesterday, which such a receiver ignores. So most relays now outvote a clock that is behind too, but only in the stated time: events are still kept by the judge's own clock, since a time that is taken ahead would give them up.

It also broke such receivers after an ordinary cut, which only a run of the real programs showed. A correction that had to follow another side's event by over 5 s had always had `observed`, with its own event's earlier time, and that became its `timestamp`. A correction is now dated just after the event that it corrects, unless that is still to come (`TestACorrectionHasTheLatestTimestampUnlessThatIsStillToCome`).

**Cost.** After a wrong clock that nobody outvoted, a receiver that ignores `sequence` keeps the older state until that time comes.

**Tests.** `TestATimestampIsTrueAfterALoneRelaysClockWasAhead` now passes, and has taken in `TestAnEventUnderAClockThatWasAheadMisdatesNoLaterOne`. Also `TestATimestampFollowsTheLastUnlessAClockWasWrong` and `TestAJudgeWhoseClockIsBehindStatesTheTimeOfMostRelays`.
