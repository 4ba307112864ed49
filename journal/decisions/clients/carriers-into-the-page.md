# Carriers into the page

**The problem.** [The viewer in the page](one-viewer.md) needs each datagram as it arrives, with no retransmission or congestion control but its own. A browser has no such socket.
WebTransport comes with QUIC's congestion control, and a video transform hands over frames in batches and sends NACKs and PLIs by itself. We built the other two ways, in `c7460f9`.

| | audio | data channel |
|---|---|---|
| A datagram is | the payload of an "Opus" packet, which a transform takes out | one unordered message, never retransmitted |
| It adds to each | 12 bytes | 49 bytes |
| Time of arrival | the network thread's | the worker's, with whatever that waited for |
| The browser sends back | nothing that we read | an acknowledgement for every second packet, or every one under loss |
| It can be relied on | by no promise | by the standard |

Share of the time frozen, on 5 Mbps with 2% loss in bursts and 200 ms of round trip: `steadycast drill`, 100 s, the ideal encoder, three Chromiums judged by their screens. The channel was still Pion's SCTP, with its
window held open. The drill called the host too busy in all four runs, so only the differences mean much.

| | Chromium | Go viewers beside it |
|---|--:|--:|
| audio; the browsers on one camera, its bytes not counted | 6.0, 3.7, 6.3% | 2.5% (mean of 8) |
| channel; the same | 19.7, 9.9, 10.7% | 3.6% |
| audio; a camera each, its bytes counted | 2.4, 4.0, 1.7% | 0.4 to 2.6% (6) |
| channel; the same | 5.1, 3.4, 4.6% | 0.8 to 1.5% (3) |

**Audio is first, and the channel is kept** for a browser that will not pass false audio, since TCP does worse on a lossy link than either.

Audio is still behind the Go viewer there. Our first guess was the way up, which is the browser's SCTP on both carriers. But of 2,400 messages none found over 200 bytes waiting, and 2% of Pongs took over 280 ms.
Nor does the browser lose any: 2.1% of the audio's sequence numbers were missing, which is the link's share, and 0.6% of packets waited over 10 ms for the worker. The top layer and its parity all but fill this link, and in `sim` the Go viewer with
1.2% less capacity is frozen for 1.5% in place of 1.1%. That explains a part. Folding the inner RTP header into the outer would win back most of the 12 bytes, and is not built.

## Choosing

No browser says that it will swallow false audio, and no network that it blocks UDP. So `internal/clients/player` watches each step of a dial, and when one is overdue starts the next carrier beside it.

| what does not come | within | tried beside it |
|---|---|---|
| an answer to ICE | 250 ms, and 1.5 times what the offer took | WebSocket |
| the end of DTLS | 1.5 s, and 4 times that | WebSocket |
| the relay's greeting, as audio | 250 ms of the channel's opening | channel |
| any large packet, though Pongs say that video is being sent | 3 s | the next, in its place |

The first to work is kept, but a WebSocket is given up if ICE gets through before it opens: it needs fewer round trips, and would win races that it should not. The page remembers for a minute which carrier worked, and for as long as it is
between relays. A session that is on a WebSocket stays there until it next changes relay or camera.

## A new address

A Go viewer's next report shows the relay its new address. A page's reports are DTLS, which the relay dropped from a stranger, so each rebinding of a NAT cost a failover: with one every 8 s, Chromium was frozen for 5.6% of a minute
and the Go viewers not at all. Challenging the sessions whose record numbers a stranger's would follow (`c42c42c`) made that 0%. It was only a guess, and gave way in `04580cd` to opening the record with each session's keys.
