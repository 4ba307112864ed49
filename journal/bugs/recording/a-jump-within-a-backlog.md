# A jump within a backlog misdated earlier frames

**Found by:** an independent test of recording.

**How it showed.** Timestamps began again during a stall of 5 s. The 102 frames before both were dated 1.8 s early, and a false hole was listed.

**Cause.** The first frame after a jump was put at its arrival. The rest of the backlog then seemed to come before its time, which moved the whole piece.

**Fix.** A jump on a keyframe within a backlog begins a take, which is dated by its own quickest frames. Between keyframes no encoder has restarted, so no time is taken to have passed.

**Test.** `TestAJumpWithinABacklogMisdatesNoFrame`.

**Cost.** One more take.
