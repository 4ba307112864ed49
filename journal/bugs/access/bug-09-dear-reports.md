# Bug 9: one session's reports starved the relay

Found by the security review.

**How it showed.** One watch session that sent 40 Mbps of reports left another camera's viewer 19 to 71 frames of 239.

**Cause.** A report of 24 bytes can speak of 2,048 packets, and nothing bounded what was parsed for a session. Taking only four reports
from a datagram was tried, and hid it: the same reports in smaller datagrams left 46 frames.

**Fix.** `relay/intake.go` prices each datagram before it is parsed, by its messages and by the arrivals, NACKed packets and bytes of control
in them, and drops what is over the session's limit. That is beneath every carrier, and holds for viewers, publishers and pulls. A camera's packets are
counted too, and a pull pays for what it has sent again: by NACKs or by restarting a layer it could draw the same packets dozens of times.
What never reaches the relay's machine is bounded in `transport/share.go`: ICE checks, a data channel's own chunks, and the reading of ICE-TCP,
which could fill the loop's inbox. A WebSocket's bytes are paced, for frames that make no message. [The bounds](../../../docs/reference/security.md#what-a-session-can-cost).

A datagram is charged as of when it arrived, so the heap that waits after a stall is no burst. No session in the pinned scenarios used a twentieth of its burst.

Two things slipped under the first prices. A datagram of 93 forged DTLS records cost 41 µs and was charged as one, so a page's share was more than the whole loop;
each record is now charged (`TestForgedRecordsAreCountedOneByOne`). And a control message was charged by the length that it claimed, but read to its end.

**Cost.** A camera cannot send over 10,000 packets a second, which is about 100 Mbps. There is a new metric, `excess_datagrams_total`.

**Tests.** `TestWhatIsParsedForASessionIsBounded`, `TestACamerasPacketsAreBounded`, `TestAPullDrawsBoundedRepeats`, `TestAnHonestViewersHeapIsAllRead`,
and `transport/share_test.go`. In the three `TestDearReports…` the bystander now misses no frame, and the loop works for 0.1 to 0.4 s of 8.
`make test` runs those briefly and judges them by the relay's counts, since a busy machine loses frames by itself; `make test-floods` judges the frames.

**Left.** The bounds are for each session. A camera whose every packet skips 2,000 numbers takes a tenth of a loop, and an ordinary viewer's token
without `sessions` can open many.
