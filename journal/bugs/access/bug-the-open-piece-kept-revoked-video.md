# The piece that was open at a revocation kept the rest of its video

Found by a reading of the guide.

**How it showed.** A gateway that could not hear left up to a minute of a revoked key's video in the recording.

**Cause.** Only whole pieces were set aside, and that one also had video from before.

**Fix.** Its file is cut at the first checkpoint after the revocation, which gives a shorter copy of the same piece. The whole is set aside, and a mark hides every copy that is longer than the cut. To write the start again as a piece of another recorder was rejected: it could not then follow the piece before it.

**Tests.** `TestOfThePieceThatWasOpenAtARevocationOnlyWhatCameBeforeStays`.

**Cost.** Up to 3 s stay, since the date is in whole seconds and a gateway that hears at once takes as long to hang up.
