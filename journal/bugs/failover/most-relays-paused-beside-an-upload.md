# Most relays paused beside an upload

**Found by** developers, in simulation. A lone viewer beside an upload lost three relays of four, and on 18 seeds of 120 was dark for just over 3 s.

**Cause.** Each paused relay costs a turn of the race, and the upload's queue adds to every step of the handshake that follows.

**Fix.** In a jam, while the active line is silent, the next dial comes after 150 ms, for 300. None of the 120 is late, and the slowest takes 2.5 s.

To do so with or without a jam gained no more there, and moved packets in every outage. `TestMostWebSocketsOutliveAnUploadThatFillsADeepQueue` then failed, by chance alone: 55 of 300 seeds stopped, for 56.

**Test.** `TestALoneViewerBesideAnUploadFailsOverInTimeWhenMostRelaysPause`. It was not run on real processes.

**Cost.** A dial or two more in such a race. It ends at the first handshake that is slow.
