# A restarted camera was unlisted for up to 5 s

Found by a tester of the relays, on real processes.

**How it showed.** A camera that had once moved by a drain was restarted, and landed on another relay. A third left it out of its list, and gave plain players 404, from 1 s to almost 6 s after the start: 2 restarts of 6.

**Cause.** A new run begins at the lowest epoch, so its claim lost to the old run's, which is withdrawn only at the next beat. Peers kept only the best claim, and then had none until the next roster.

**Fix.** Each peer's claims are all kept. When the best is withdrawn, the best of those that are not dry, from peers heard lately, takes its place. Nothing more is sent.

**Cost.** A claim is held twice, and a withdrawal looks at each peer.

**Test.** `TestARestartedCameraIsNeverUnlocated` (`internal/cluster/presence`), at every phase of the roster, fails without it. On real processes: 0 restarts of 6.
