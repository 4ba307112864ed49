# Leads of access that were tried and left

The security page admitted each of these. Those that were mended have entries of their own.

| Lead | What was tried | Why it stays |
|---|---|---|
| Guesses at an agent's key are not slowed | Compared it with the gateway's rule, which goes by address and camera | An agent has one camera, so that rule would let a stranger behind the drone's NAT keep it out. A key has 16 characters or more |
| Many sessions of one token, each at its bounds | 64 sessions sent the dearest reports beside another camera's viewer, twice, on three busy cores. The loop worked for 3 s of 9, and the viewer missed no frame | A budget for the whole token would drop the honest reports of an office that shares one. `sessions` is the bound, and `steadycast token` sets it unless told not to. A token without it has been granted the whole relay: a default would cut off the offices and gateways that rely on that |
| A panic in DTLS's handshake ends the relay | 61,404 handshakes with bytes of either side's flights changed at random: no panic | Pion parses in goroutines of its own, where no caller can recover |
| A panic in admission, presence or the drain ends the relay | Read what reaches them. An offer is parsed before, in a request's goroutine, which recovers | [It is meant to](containing-panics.md): that state is everybody's, and clients fail over |
| The relay that stopped last is awaited | An independent test stopped three in turn, and started the first two | Nobody heard its goodbye, so it cannot be told from one that died. The guide said "at once", and now says whom to start |
| A peer's answer ends a relay | Three relays, a fourth that came and went, and an edge ran for seven spells of 21 s, with the JSON and queries between them changed at random. No process ended | A made-up part of the history, as one with no span, panics the operator's request that fetched it. Only a holder of the cluster's secret can send one |
| The newer parsers can be made to crash, or to take memory | 75,910 inputs to RTMP's chunks, RTSP's lines, AV1's units, SPS, SEI, stream keys and lists, with a bound on what each allocated. Each of the project's 35 fuzzers ran for 25 s | They found nothing. Changed SRT datagrams found [a call that never closed](bug-an-srt-call-that-never-closed.md), and no panic in nine million |
| A certificate's renewal | On real relays, the certificate was replaced 4 s before its key | The old pair served until the new one was whole |
