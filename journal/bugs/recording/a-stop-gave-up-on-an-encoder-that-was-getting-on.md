# A stop gave up on a recording's encoder that was still getting on

**Found by** a review. It was not shown on the real programs.

**How it could show.** On a starved host, a `reencoded` recording would lose the backlog that was left 20 s after a stop, with status 1.

**Cause.** The 20 s were for the whole backlog.

**Fix.** They are counted from when it last shrank.

**Test.** `TestAStopWaitsForARecordingsEncoderWhileItsBacklogShrinks`.

**Cost.** Such a stop takes longer.
