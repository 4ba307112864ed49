# A relay that named only itself never started

**Found by** an independent test. With an empty `--state-dir`, and `--peers` set to its own `--url`, it waited for others for good.

**Cause.** A relay that finds itself alone started only if it had caught up once before.

**Fix.** It also starts if nothing but `--peers` could lead to another. Treating the list as no list was rejected: that would forget saved members, and skip the 5 s in which peers that name this relay can find it.

**Test.** `TestANewRelayWhosePeersNameOnlyItselfStarts`.

**Cost.** It starts after 5 s.
