# A repeated KLV packet was new again after a redial

**Found by** an independent test of the fix for [positions from before a reconnect](positions-from-before-a-reconnect.md). 31 frames had a position of 15 s before, not STALE.

**Cause.** Each connection began with no values, so its first repeat was news.

**Fix.** A connection is given the last one's values and their `time`, only to know a repeat by. So is a gateway's next call.

**Test.** `TestARepeatIsKnownOnALaterConnection`.

**What is left.** The first packet that a process sees cannot be told from a repeat.
