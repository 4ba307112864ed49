# A clip began, or went on, where no decoder could

**Found by:** an independent test of recording.

**How it showed.** With intra-refresh a clip lacked its start, and stills failed. With open GOPs, a clip across a restart was scrambled.

**Cause.** Every recovery point was taken for an IDR picture.

**Fix.** A clip begins at a point whose refresh is complete in time, and goes on in another file where a stream was joined at any other picture than an IDR.

**Tests.** `TestAClipShowsItsFirstFrameWhateverItsKeyframesAre`, `TestAClipGoesOnInAnotherFileWhereASourceIsJoinedAtAnOpenGOP`.

**Cost.** Such clips have other checksums than they had.
