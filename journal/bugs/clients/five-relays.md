# The Go client knew only five relays

**How it showed.** Of eight relays as real processes, seven were killed. A Go viewer and a publisher that had each been given one URL stayed dark for good, unless the last was among the first five of the camera's order.

Found by a tester.

**Cause.** A client learnt of relays only from Routes, which name four.

**Fix.** If its Route is full, the Go client asks its relay for all of them, by the new `GET /api/relays`: 3 s after it starts, and then every five minutes (`client/roster.go`). They come last in its order, and at most 256 are kept.
One that a later list leaves out is forgotten, unless it has served, since its address may pass to another server.

**Test.** `TestClientsThatWereGivenOneRelayFindTheLastOfEight` fails without it. On real processes that case now costs 0.8 s.

**What it cost.** One request for each client every five minutes, in clusters of five or more. A client whose relays are all silent has more to try, at up to 0.7 s each, so the first of a large cluster to come back is found later.
In its first 3 s a client still knows only five. The page is as it was: it learns from its lists, and from the relays that it has used.
