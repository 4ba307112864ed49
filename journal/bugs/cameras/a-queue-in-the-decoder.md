# A queue that stood in the decoder from the first was not counted

**Found by** an independent test of the connectors. Pictures that had reached the agent 1,580 ms before were given as 114 ms old.

**Cause.** Pictures were dated as they left the decoder, by the quickest. A count of the pictures inside it stood in for the queue, and ignored more than 32.

**Fix.** Each picture is tied to its unit, and is at least as old as that unit's arrival and the link's delay (`countQueue`).

**Tests.** `TestAQueueThatStandsInTheDecoderFromTheFirstIsCounted`.

**Cost, and what is left.** Where ffmpeg reads the source itself there are no units: see [a pipe](a-queue-before-a-pipes-decoder.md).
