# Each question to a late peer cost a TLS handshake

Found in the profiles of [159 real relays](../../decisions/speed/sixty-thousand-viewers.md).

**How it showed.** TLS as a client, which a relay uses only toward its peers, took 4.6% of the CPU. Relays logged 6,786 times that a peer did not answer at its URL, and that its proxy should be checked. None had a proxy.

**The cause.** A question or a hangup waits for a second. HTTP/1 withdraws a request by closing its connection, so the next one needed a new handshake, which waited its turn at the peer that was already late.
The look behind `unreachable_peers` waited for only a second too, and asked again every 2 s.

**The fix.** The caller still gives up after its second, but a request that has been written runs on for up to 4 s, and so keeps its connection. An offer is still withdrawn, so that the peer does not admit it.
The look waits for 4 s, and one runs at a time.

**The test.** `TestAQuestionThatIsGivenUpKeepsItsConnectionToAPeer` fails without it. The longer look has no test of its own.

**The cost.** Requests to a peer that has been cut off can hold its 16 connections for 3 s longer. A proxy that hangs shows in `unreachable_peers` 3 s later.
