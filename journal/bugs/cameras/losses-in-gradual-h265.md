# No loss was noticed in H.265 that refreshes gradually

Found by a tester of the clients.

**How it showed.** After a join, each dropout showed the view from before it as live. If the agent had seen the stream's start, the first dropout cost 26 s.

**The cause.** ffmpeg copies no packet before a keyframe, and such a stream has only one. Its decoder goes ahead without. Nor was a refresh known for one.

**The fix.** All packets are copied, and those of H.265 are followed from the first. Parameter sets before a picture that is no keyframe mark a refresh (`camera/refreshes.go`), unless the stream has had two keyframes, or sends them every few pictures.

**The test.** `TestALossIsNoticedAndMendedInH265ThatRefreshesGradually` fails without it.

**The cost.** Such a source is dark for one to two periods after a loss, as H.264 is. If it marks no refresh, it is dark until the agent connects again, after 20 s.

**A tester of the fix** found that a restarted sender's keyframe counted as a second, so that no refresh was known after it. `TestARefreshIsStillKnownAfterItsSenderRestarts` fails without its mend.

**What is left,** by the same tester. x265's refresh is not exact: a refreshed column is predicted from its neighbours, which may be built on what was lost. So after some losses parts of the picture stay garbled through many refreshes, and are shown.
`TestTwoRefreshesOfX265MendALoss` is expected to fail. These were tried:

- **To hang up at each loss,** for a fresh decoder. With real processes and three dropouts, two runs of four still showed some 800 garbled frames of 1,450, against three of four without it.
  A fresh decoder lacks all that went before, so it is a loss like any other, and a mere join is garbled in the same way (`TestTwoRefreshesOfX265MendAJoin`, also expected to fail).
  In a pan it can be worse: 87% of its picture stayed wrong to the end, where the old decoder's had healed.
- **To wait for more refreshes.** Most test scenes took three to six, but in a pan against the refresh, 85% of the picture was still wrong after thirteen. No number is enough.
- **To show a picture only once a second, fresh decoder agrees with it,** tried on files. In that pan it never does, even where the first is right, so a source that had healed would stay dark.

The stream carries no checksum unless it is told to, so nothing in it says whether a picture is right. The only sure rule is to wait for a keyframe, and such a source sends one when it starts and never again: it would be dark for good after any join or loss.
With `constrained-intra=1`, x265 predicts a column only from what is refreshed. Four runs with real processes then showed no garbled frame, and the pan was all but whole after two refreshes.
