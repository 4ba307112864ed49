# No loss was noticed in H.265 that refreshes gradually

Found by a tester of the clients.

**How it showed.** After a join, each dropout showed the view from before it as live. If the agent had seen the stream's start, the first dropout cost 26 s.

**The cause.** ffmpeg copies no packet before a keyframe, and such a stream has only one. Its decoder goes ahead without. Nor was a refresh known for one.

**The fix.** All packets are copied, and those of H.265 are followed from the first. Parameter sets before a picture that is no keyframe mark a refresh (`camera/refreshes.go`), unless the stream has had two keyframes, or sends them every few pictures.

**The test.** `TestALossIsNoticedAndMendedInH265ThatRefreshesGradually` fails without it.

**The cost.** Such a source is dark for one to two periods after a loss, as H.264 is. If it marks no refresh, it is dark until the agent connects again, after 20 s.
