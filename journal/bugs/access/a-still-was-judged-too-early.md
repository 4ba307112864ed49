# A still was judged by what held before it was sent

**Found by** an independent test. A person whose renewed ID token first gave them a camera got its frames from before that. A pause of the asking relay made a frame younger, and so allowed. A link that had been revoked while its request waited was told the present position. A still had the position of an earlier flight.

**Cause.** The bound went by `auth_time`. The age that the camera's relay stated was counted back from when its answer was read. Nothing asked again whether the token held, and nothing looked at the telemetry's age.

**Fix.** The bound goes by the ID token's `iat`. The camera's relay says how old the frame was when the question came, and the asker counts that back from when it asked. Counting the stated age back from then would have been safe too, but would refuse a frame for as long as the camera took over it; that is kept for a relay of the last release. `stillBound.fetch` asks whether the token holds after each answer, and leaves out values that were measured outside the bound. A `HEAD` of a clip and the list of recorded cameras ask again too.

**Test.** `TestAStillOfAFrameFromBeforeATokenIsRefusedHoweverLateItComesOrEarlyTheSignInWas`, `TestAStillHasNoPositionFromBeforeItsTokensSpan`, `TestALinkThatEndsWhileItsStillIsAwaitedIsToldNothing`.

**Cost.** A frame counts as older by the time that the question took to reach the camera's relay.
