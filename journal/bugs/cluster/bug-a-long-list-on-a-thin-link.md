# A long list never crossed a thin link

Found by an independent test of bad input.

**How it showed.** With 9,000 revocations, a relay behind 2 Mbps and an edge behind 500 kbps never caught up, and filled their links.

**Cause.** Each fetched the whole list from every peer at once, and dropped each fetch after a fixed time.

**Fix.** Digests are compared first. One list is fetched at a time, until it falls silent. Only the buckets that differ are sent, out of 64. That relay caught up in 3.5 s, and that edge was sent 19 KB.

**Tests.** `TestALongListCrossesOnceAndThenOnlyWhereItDiffers`.

**Cost.** A round trip more when lists differ. An older relay ignores the sketch, and sends all.
