# A wrong clock expired new video

**Found by:** an independent test of recording.

**How it showed.** `--record-keep 720h` deleted a piece that was 5 s old.

**Cause.** At a start, an age was the wall clock less the date in a name, which may be the camera's.

**Fix.** Ages are counted while an agent runs, and saved. The time between runs counts for at most a tenth of the limit.

**Tests.** `TestRetentionDeletesOnlyWhatIsTrulyThatOld`, `TestRetentionCountsTheNightsOfAnAgentThatRunsBriefly`.

**Cost.** An agent that seldom runs keeps pieces for longer. A clock that stays far ahead can still take a tenth off; counting no downtime would let a disk fill instead.
