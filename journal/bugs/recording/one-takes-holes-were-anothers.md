# One take's holes were hidden by another, or laid on it

**Found by** an independent test of the clients, with two agents of one name.

**How it showed.** A clip that lacked 4 s "has no hole", if the other take had that time. The other's `loss` covered a sound take with "Not recorded". By reading, Play also changed take at any part's end, and so skipped frames where one agent's takes overlap.

**Cause.** A hole named no take, so a list could only leave it out or claim it for all.

**Fix.** A hole has a `take` if another has frames of its time, and one that was left out is in `take_holes`. The page and the command go by the take that they show. Play keeps to its take, and goes on from the start of the same agent's next.

**Tests.** `TestEachOfTwoTakesThatOverlapHasItsOwnHoles`, and `web/test/recordings.test.js`.

**Cost.** None. Clips have the same bytes.

**Two faults of the fix,** found by an independent test of it. The menu followed the picture past a chosen take's end, so another take was saved. A choice now always comes first: `TestAChosenTakeIsSavedThoughTheLastMarkIsBeyondIt`. And `clip --take` called a time that only another take had a hole, where it is not known.
