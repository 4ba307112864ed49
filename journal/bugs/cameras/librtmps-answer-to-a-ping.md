# A far librtmp pilot was hung up on for answering a ping

**Found by** an independent test. At a round trip of 200 ms, a pilot with the unchanged librtmp was hung up on after 1 s, at every call, and nothing was recorded.

**Cause.** librtmp sends each control message with a header of format 1, even as the first of its chunk stream. Our reader demanded format 0 there, as the specification does.

**Fix.** A chunk stream may begin with format 1, from a timestamp of 0. That has all that a message needs.

**Test.** `TestAChunkStreamMayBeginAsLibrtmpBeginsItsAnswerToAPing`. It costs nothing.
