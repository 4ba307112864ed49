# A store that came back killed the gateway

**Found by** an independent test of limits.

**How it showed.** With one unsent piece of each of 500 cameras, a gateway passed 4 GiB within 10 s of the store's return, and so did each restart. The store got nothing.

**Cause.** Each camera had an uploader, which read a whole piece into memory. Nothing bounded how many did so at once.

**Fix.** A fleet has one bounded pool for each job (`archiver/chores.go`), and a piece is verified, summed and sent from its file (`archive/stream.go`). The same case now peaks at 158 MiB.
[The decision](../../decisions/gateway/one-budget-of-memory.md) has the design.

**Test.** `TestAStoreThatComesBackIsSentOnlySoManyPiecesAtOnce`. The tests' buckets gained `PutFile`. `TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskHangs` now runs a whole fleet, with the camera flying and resting, since the fleet starts the judge.

**Cost.** A piece is read three times, mostly from the page cache, where it was read once.
