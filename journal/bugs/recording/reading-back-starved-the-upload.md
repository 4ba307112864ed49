# Reading back starved the upload

Found by an independent test of the operator's tools. It came with the rule that a piece is read back before it is deleted.

**How it showed.** With a source of 6 Mbps and 10 Mbps each way, the store fell 10 s further behind every 30 s, until the disk was full. `244ad1e0` kept up.

**The cause.** One loop downloaded a piece and then uploaded one, so the uplink idled for half of the time.

**The fix.** Deleting has a loop of its own.

The store's own checksum would need no download. But a store gives the one that it noted at the upload, whatever has become of the bytes since.

**The test.** `TestReadingBackHoldsUpNoUpload`.

**The cost.** None. A downlink that is slower than the source still lets the disk fill, as such an uplink does.
