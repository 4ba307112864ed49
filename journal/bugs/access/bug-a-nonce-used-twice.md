# Repeated padding used an SRTP nonce twice

Found by a review of the design.

**How it showed.** After its camera restarted, a player with NACK and no RTX got two different packets under one index.

**Cause.** Padding's timestamp was stored with the stream's offset, which was added again at the repeat.

**Fix.** Padding is repeated with the timestamp and the payload type that it was sent with. Video needs no such care, since a restart clears its tracks.

**Tests.** `TestPaddingIsRepeatedUnchangedAfterTheCameraRestarts`.
