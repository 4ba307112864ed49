# After a reconnect, a clip had positions from 22 s before

**Found by** an independent test of the clients and telemetry. The first 21 to 32 pictures had them, as fresh.

**Cause.** The new connection's timestamps were added to the old one's origin.

**Fix.** Each connection has its own KLV and timelines, and a jump of its timestamps begins a new timeline. Until a picture of that is dated, its quickest arrival stands in.

**Tests.** `TestWhatIsPostedIsNotMatchedByAnEarlierConnectionsTimestamps`.

**Cost, and what is left.** A new connection has no KLV until it brings some.
