# No loss was noticed in H.265 that refreshes gradually

Found by a tester of the clients.

**How it showed.** After a join, each dropout showed the view from before it as live. If the agent had seen the stream's start, the first dropout cost 26 s.

**The cause.** ffmpeg copies no packet before a keyframe, and such a stream has only one. Its decoder goes ahead without. Nor was a refresh known for one.

**The fix.** All packets are copied, and those of H.265 are followed from the first. Parameter sets before a picture that is no keyframe mark a refresh (`camera/refreshes.go`), unless the stream has had two keyframes, or sends them every few pictures.

**The test.** `TestALossIsNoticedAndMendedInH265ThatRefreshesGradually` fails without it.

**The cost.** Such a source is dark for one to two periods after a loss, as H.264 is. If it marks no refresh, it is dark until the agent connects again, after 20 s.

**A tester of the fix** found that a restarted sender's keyframe counted as a second, so that no refresh was known after it. `TestARefreshIsStillKnownAfterItsSenderRestarts` fails without its mend.

**What is left,** by the same tester. x265's refresh is not exact, so after some losses parts of the picture stay garbled through many refreshes, and are shown. Only a keyframe, which such a source never sends, or a fresh decoder mends that.
To hang up at each loss was not tried. `TestTwoRefreshesOfX265MendALoss` is expected to fail.
