# An SRT call whose numbers jumped was never closed

Found by changing an SRT caller's datagrams at random, on their way to a gateway's port.

**How it showed.** After 14,535 calls had ended, 6,867 goroutines and 237 MB were still held. One packet was enough for each, from anybody with a stream key.

**Cause.** What SRT holds is [drained from the library's logger](../recording/srt-lost-the-end-of-a-flight.md), at its first word of closing. For a sequence number beyond its buffer, the library says that with its receiver locked, and the drain asked the receiver what it held.

**Fix.** The drain begins at one message, from within the close itself. With the drain moved there, 2,470 such calls left 5 goroutines and 1 MB.

**Tests.** `TestAnSRTCallWhoseNumbersJumpPastItsBufferEnds`.
