# The agent hung up on an encoder that had called again

**Found by** an independent test. An encoder's link was out. It called again, was let in, and waited for its next keyframe. Its old connection's queue then arrived, and the agent closed the new one. The rest of the flight was not recorded, and the exit status was 0.

**Cause.** `Line.seek` gave up the new connection at any unit of the old one. That suits a source that we call, but a sender that has called again has nothing more for its old connection.

**Fix.** Once a caller has been let in, the old connection's units no longer end the search. Both are recorded, as in any changeover.

**Test.** `TestACallerThatWasLetInIsKeptThoughItsOldConnectionsQueueArrives`.

**Cost.** If a second caller with the key is let in during a silence and then sends nothing, the first one's live picture waits for it for up to 20 s. Its recording does not.
