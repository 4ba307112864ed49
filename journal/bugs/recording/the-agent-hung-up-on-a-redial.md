# The agent hung up on an encoder that had called again

**Found by** an independent test. An encoder's link was out. It called again, was let in, and waited for its next keyframe. Its old connection's queue then arrived, and the agent closed the new one. The rest of the flight was not recorded, and the exit status was 0.

**Cause.** `Line.seek` gave up the new connection at any unit of the old one. That suits a source that we call, but a sender that has called again has nothing more for its old connection.

**Fix.** Once a caller has been let in, the old connection's units no longer end the search. Both are recorded, as in any changeover.

**Test.** `TestACallerThatWasLetInIsKeptThoughItsOldConnectionsQueueArrives`.

**The first fix made a new bug,** which an independent test found: a caller that was let in and sent nothing kept a recovered pilot dark for 20 s. So the old connection does end the search once it brings a picture that was taken a second after the new call was let in, which no queue can hold (`TestACallerThatSendsNothingGivesWayToAConnectionThatIsLiveAgain`).

**Cost.** Beside such a caller, the first one's live picture waits until it has caught up, and for up to a second more. Its recording does not.
