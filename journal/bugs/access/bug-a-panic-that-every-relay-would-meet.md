# A panic over an offer or a peer's message would have ended every relay

Found by a review of the design.

**How it showed.** Only in tests: no such panic is known.

**Cause.** Admission and presence were [left uncontained](../../decisions/access/containing-panics.md), since clients fail over from a relay that has ended. But a client takes the same offer to the next, as [an edge did its token](bug-a-date-in-milliseconds.md), and a message on the bus reaches all at once.

**Fix.** Such an offer is refused and its seat given back. Such a message, or answer, is dropped, and the peer's next roster mends what it left half done. Going through every `go` statement found two more that read a peer's bytes: ours beside each DTLS connection, and those that bring an RTSP source's packets. A panic there ends that session or stream.

**Tests.** `TestAPanicInAdmissionCostsOnlyThatOffer`, `TestAPanicOverAPeersMessageCostsOnlyThatMessage`, `TestAPanicInAttendingToDTLSEndsOnlyItsSession`, `TestAPanicOverAnRTPPacketEndsOnlyItsStream`.

**Cost.** A deferred call for each; it was not measured.

**What is left.** Pion's DTLS, gosrt and gortsplib parse in goroutines of their own, where no caller can recover. That would take a fork of each.
