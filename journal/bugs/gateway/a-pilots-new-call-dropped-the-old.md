# A pilot's new call dropped what the old one had delivered

**Found by:** an independent test of the fix for stalls.

**How it showed.** A pilot called again while its gateway was paused, and up to 127 frames of the old call were lost. So were 50 when SRT with 2 s of latency was followed at once by 120 ms. The exit status was 0.

**Cause.** The gateway closed the old socket unread, and the recorder dropped any unit of an older connection.

**Fix.** A recorded call that is replaced is read on until it is on time or stays silent, and is recorded beside the new one.

**Tests.** `TestWhatACallHadDeliveredIsRecordedThoughItsPilotCallsAgain`, `TestARecordedCallThatIsOnTimeIsHungUpOnWhenItIsReplaced`.

**Cost.** Each camera may have four such calls, which have no decoder, and are not counted against `--cores`.

**An independent test of the fix found three more faults.** A call with a queue from its start looked on time, and lost its end; it is now read for 3 s and a round trip more, so two senders that are both live have two takes for that long. An agent goes by timestamps or reports there, if the two connections share them. With too many old calls the newest was dropped; now it is the oldest of five. And a replaced call outlived its key's revocation (`TestAReplacedCallEndsWithItsKeyOrAsTheOldestOfTooMany`).
