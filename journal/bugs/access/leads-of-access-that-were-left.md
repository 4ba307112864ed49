# Every lead of access, and its outcome

They come from an independent test of access at `244ad1e0`, and from a review of the security page, whose numbers are given.

| Lead | What was tried | Outcome |
|---|---|---|
| A rollback revives revoked tokens | Seen 5 times of 5 | `b42cf987` cannot know. The changelog warns of it |
| An edge fetches the whole list at each revocation | A full list on a thin link | [Fixed](../cluster/bug-a-long-list-on-a-thin-link.md) |
| An edge from `--open` is never forgotten | Real processes | [Fixed](../edges/bug-phantoms-in-the-state-file.md) |
| The digest leaves out `members` and `founded` | Real processes | [Fixed](../edges/bug-phantoms-in-the-state-file.md) |
| A revocation does not end `/edge/still/` | Read only | It is now watched as [a download](bug-a-download-outlived-its-token.md) is |
| A certificate's renewal | On real relays, the certificate was replaced 4 s before its key | The old pair served until the new one was whole |
| S6: a page's token goes to whatever takes its relay's port | A browser, and mocks on that port | [Fixed](bug-a-page-sent-its-token-to-the-next-server.md), also for one that poses as a relay. Only HTTPS guards a first contact or a reload |
| S7: strangers' connections keep cameras out | Floods in tests | [Fixed](../gateway/bug-a-stranger-kept-pilots-out.md) |
| S7: guesses at an agent's key are not slowed | Compared it with the gateway's rule, which goes by address and camera | Left. An agent has one camera, so that rule would let a stranger behind the drone's NAT keep it out. A key has 16 characters or more |
| S8: no limits behind a local proxy | A real relay, and a mock of a proxy that named its clients | Fixed for [requests](bug-a-flood-through-a-proxy.md): 500 a second, for 9,324 at `244ad1e0`. And for [connections](bug-connections-through-a-proxy.md): after 16,500 a newcomer got 200, where it was reset |
| S9: a lower rank repeats a seal | Real relays, and a publisher of rank 1 that was built to repeat the seal of a dead rank 3 | [Fixed](bug-a-lower-rank-darkened-a-higher.md). Rank 2 was live, and in 40 lists of 40. At `244ad1e0` it was dark, and in none |
| S10: a token with no `sessions` fills a relay | Real processes, with viewers and with abandoned offers | [Fixed](bug-one-token-filled-a-relay.md) |
| S10: many sessions of one token, each at its bounds | 64 sent the dearest reports beside another camera's viewer, twice, on three busy cores | The loop worked for 3 s of 9, and the viewer missed no frame. A token with no limit is now held near that. |
| S10: one token publishes many cameras | Real processes | [Fixed](bug-one-tokens-cameras-took-a-loop.md) |
| S11: other users of an agent's machine | Real processes, and a second user | [Fixed](../cameras/bug-another-user-took-a-rist-source.md); macOS's code was run on Linux. With `username=` that user had got the video, and now cannot bind the port |
| S11: `govulncheck` | Its database could not be reached | Not run |
| H7: a panic in admission or presence ends the relay | Injected panics | [Contained](bug-a-panic-that-every-relay-would-meet.md) |
| H7: so does one in the drain, or in a batch's write | Read what reaches them | Left. Neither parses what a peer sends |
| H7: so does one in DTLS's handshake | 61,404 handshakes with bytes of either side's flights changed at random: no panic | Our goroutine is contained. Pion's two cannot be |
| H7: what the libraries' goroutines can be made to hold | Read gosrt's queues, FEC and NAKs, and Pion's buffers | Pion's bound was 10 MB a session, which is [fixed](bug-a-handshake-held-megabytes.md). A caller that asks for the largest FEC can hold about 50 MB |
| H7: what they can be made to panic over | A minute each of guided fuzzing: 6,588 dialogues of an RTSP camera, 76,128 of SRT's handshakes and control messages, 231,796 runs of its receiver with FEC, and 371,398 DTLS messages | No panic |
| H7: the goroutines that were added since `244ad1e0` | Listed each, and read those of the relay and the gateway that handle a peer's bytes | Those that parse a pilot's video, a stored piece or a peer's request are contained. The agent's that follow ffmpeg's copies of packets are not, and a gateway has none |
| A state disk hangs or dies under the lock | Three real relays, one on a FUSE mount that was stopped, killed and unmounted | Video and answers went on. An unmounted disk was [fixed](bug-a-revocation-saved-beneath-a-mount.md) |
| Encoding errors that are dropped | Searched for each | The API's was [fixed](../operations/bug-an-answer-that-could-not-be-encoded.md) |
| Parsers that were added since `244ad1e0` | Two minutes each of guided fuzzing on a busy core: containers' framing, FLV, headers, slices, MP4's fragments, playlists, a piece's remains, sealed records, lists with their sketches, and datagrams' fragments | No panic in four million inputs. A piece's remains got only 6,207 of them |
| A token is renewed with another rank | Three real relays, each drained twice, beside a spare that now outranked it | Left. A session keeps its first rank, as the API promises. The name changed once, at the second drain, and all relays agreed throughout |
| An edge's narrower token leaves its sessions running | Real processes | [Fixed](../edges/bug-an-edge-outlived-its-wider-token.md) |
| An edge's empty relay hears only relays of `244ad1e0` | Real processes: once with the cluster old and its peer paused, once with its peer old and the link cut | It held: 503, and then 401. But what such an edge had itself revoked was lost, which is [fixed](../edges/bug-an-edges-older-revocations-had-no-copy.md) |
| Most relays are restored after a goodbye | Real processes | [Fixed](backups-and-goodbyes.md), but for snapshots |
| The relay that stopped last is awaited | An independent test stopped three in turn, and started the first two | Nobody heard its goodbye, so it cannot be told from one that died. The guide said "at once", and now says whom to start |
| A peer's answer ends a relay | Three relays, a fourth that came and went, and an edge ran for seven spells of 21 s, with the JSON and queries between them changed at random. No process ended | A made-up part of the history, as one with no span, panics the operator's request that fetched it. Only a holder of the cluster's secret can send one |
| The newer parsers can be made to crash, or to take memory | 75,910 inputs to RTMP's chunks, RTSP's lines, AV1's units, SPS, SEI, stream keys and lists, with a bound on what each allocated. Each of the project's 35 fuzzers ran for 25 s | They found nothing. Changed SRT datagrams found [a call that never closed](../gateway/bug-an-srt-call-that-never-closed.md), and no panic in nine million |
