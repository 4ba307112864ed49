# KLV was lost beside sound, or if it was split

**Found by** an independent reading of the specifications. None of 60 readings was kept beside sound of the same payload type, and none of 120 that were cut across PES packets.

**Cause.** A payload type was taken to name one stream of a session, and each PES to hold whole packets.

**Fix.** RTSP's packets go by their stream. What is left of a PES waits for the next.

**Tests.** `TestKLVInRTSPGoesByItsOwnTimestampsBesideSoundOfItsPayloadType` and `TestKLVMayGoOnInTheNextPES`.

**Cost, and what is left.** None.
