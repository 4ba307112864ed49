# One pilot could take a gateway's memory, or its SRT port

Found by an independent test of bad input.

**How it showed.** Unfinished RTMP messages took 3 GB. An unwatched source with no keyframes took 500 MB. Two files pushed by SRT without `-re` froze a third pilot.

**Cause.** Nothing bounded unfinished messages. The history of an unwatched camera kept a watched one's cap. Reading slowly holds no SRT sender back.

**Fix.** Unfinished messages may hold 16 MB, and so may that history. An SRT caller who stays over 100 Mbps is hung up on, and the log says why.

**Tests.** `TestUnfinishedMessagesAreBounded`, `TestLittleIsKeptOfAnUnwatchedSourceWithNoKeyframes`, `TestAnSRTCallerWhoStaysOverTheLimitIsHungUpOn`.
