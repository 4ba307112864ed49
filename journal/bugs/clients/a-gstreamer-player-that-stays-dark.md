# A GStreamer player stayed dark after its camera restarted, and froze as it joined

Found by a tester of stock clients, with GStreamer 1.22's `webrtcbin` and `transport-cc`, on loopback.

**How it showed.** With H.264 and NACK, 9 players of 14 stayed dark for 10 to 60 s after a restart of the camera. With either codec, a quarter of joins froze for 1 to 6 s.

**Causes.** There were three.

1. It reports only after a packet with the marker bit. A feed that had given up in mid-frame waited for a report, and its knocks had no marker.
2. For some six seconds it sends its reports in bunches, 0.3 to 0.6 s apart, and further apart the less video it gets. The feed stopped after 280 ms, which made the next wait longer.
3. The feed stopped at each request for a keyframe. The player asked again at the keyframe that ended the stop, and so on. It seems to take the stop for a loss: it asks for the packet that was not sent.

**Fix.** All of it is for plain players only.

1. Knocks have the marker. Without RTX they also have a timestamp of their own, lest they seem to complete a frame.
2. Reports may be missing for 1.5 s, until they have been prompt for a second, or for 15 s at most (`feed/hoarding.go`).
3. If the reports show no loss that is still open, the stream goes on until the keyframe comes.

**What failed.** Finishing the frame before stopping, in place of the third: one player of 12 still stayed dark for 24 s, and asked again after each whole keyframe.

**Tests.** `TestAPlayerThatReportsOnlyAtAMarkerIsNotLeftDark`, `TestAPlayerThatHoardsItsFirstReportsDoesNotFreeze` and `TestAPlayerThatHasLostNothingGetsItsKeyframeWithoutAStop`.
`TestAPlayersSilenceIsBorneOnlyAtFirst` bounds the second. With real players, 48 restarts each cost under 2 s, and none of 24 joins froze.
Four of those players had one gap of 0.3 to 0.45 s later on. The host was busy, and those were not traced.

**What it cost.** If a plain player's link stalls in its first second or two, up to 1.5 s of video can wait there, for 0.3 s, and the player may show it late. That lasts 15 s for one that reports under seven times a second.
A plain player that asks for a keyframe is sent frames that it may not be able to decode, until one comes.
