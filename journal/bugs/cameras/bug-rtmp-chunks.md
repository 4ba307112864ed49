# RTMP ended at a high chunk stream, or after 4 h 40 min

Found by an independent test against the specifications.

**How it showed.** A chunk stream over 63 ended the connection, and so did an extended timestamp that was not repeated.

**Cause.** The library's reader knows neither.

**Fix.** `chunkReader` reads the chunks. The library gets only the commands, written again in a form that it knows. A stamp counts as repeated until the next four bytes once differ from it.

**Tests.** `TestChunksAreJoinedInEveryFormThatSendersUse`.
