# Publishing on a WebSocket

**The problem.** Where only TLS on 443 passes, or only an HTTP proxy, a viewer played and a camera could send nothing. ICE-TCP needs a port of its own, and passes no proxy.

## The carrier

A publisher uses [the viewer's](websocket.md): the same dialler, race, link and greeting, at `/publish/{camera}`. The terms are fixed, with a pair of SSRCs for each layer.
No state machine changed. So the standby, the failover and the dating of frames are those of UDP, and a wait in TCP counts toward a frame's age like any other.

- **UDP has a whole second**, where a viewer gives it 200 ms. A publisher keeps its carrier for hours, and every viewer pays for a poor one. ICE-TCP is tried at the same moment, as it was before.
- **No WebSocket is raced while UDP works to another relay.** Otherwise one relay with a closed port would move the later sessions to TCP too.
- **The publisher's age is brought up to date** for the second request. A second too young, it could take a camera's name from one that began after it.
- **The relay's limit on a WebSocket's bytes** is far under a camera's rate. To raise it to 60 Mbps would allow a million empty frames a second, so a publisher's datagrams are exempt, and bounded by their number.
  Its connection is read by a goroutine, since the loop would hand over nearly every read anyway.

## Late video

The sender already stops when reports show a queue, and drops what grows old while it waits. The question was what to do with what it had written by then.
The figures are time frozen, in gaps of over 200 ms, at a Go viewer beside the relay. A Go publisher of three layers sent on Linux's own TCP, across emulated links of 10 Mbps, with frames 50 ms old when written.

| | Falls to 0.5, 0.6 and 1 Mbps for 10 s of 30, drop-tail | The same, CoDel | Two outages of 0.3, 1 and 3 s | Ten links that lose 0.3 or 1%: mean |
|---|---|---|---|--:|
| Leave it to the kernel | 3.6, 4.1, 2.8% | 15.0, 10.2, 10.8% | 8.3, 9.1, 25.1% | 3.0% |
| Reset the connection when a frame is due, as a relay does to a viewer | 2.9, 4.1, 2.1% | 13.0, 12.2, 13.2% | 7.1, 9.1, 28.8% | 3.2% |
| **Keep datagrams outside the kernel, and drop each when it is due** | 4.9, 4.1, 2.8% | 10.2, 8.2, 7.9% | 9.0, 9.1, 28.1% | 3.1% |
| The same, other seeds | 3.6, 4.1, 2.8% | 6.9, 10.2, 7.4% | 5.1, 9.1, 25.1% | 3.9% |
| UDP | 4.2, 3.4, 2.1% | 3.6, 2.9, 2.2% | 3.1, 7.1, 23.1% | 0 on the two that were run |

Each cell of the first three columns is one run, in the first three rows with NACKs ignored, and the last column's standard error is about 0.5. So the chosen way gains only behind CoDel. It is also the only one that neither sends late video nor ends a connection that every viewer depends on.
The kernel may hold 4 KB that it has yet to send, and repeats what it has sent. A proxy holds what it likes. The relay drops whatever of that comes late.

## On clean links

| Round trip | Time to the first frame: UDP, WebSocket | Frozen | Layer |
|---|---|---|---|
| 40 ms | 0.4 s, 1.4 to 1.6 s | 0, 0 | the top, on both |
| 120 ms | 1.1 s, 1.9 to 2.3 s | 0, 0 | the top |
| 180 ms | 1.1 to 1.7 s, 2.3 to 2.7 s | 0.7%, 0.7% | the top |
| 240 ms | 1.5 to 2.1 s, 2.7 to 3.5 s | 5%, 8 to 10% | the top on UDP, and mostly lower on a WebSocket |

The real agent, behind a firewall that passes only TCP 443 or only a proxy, has its picture back in under a second when its relay is paused, cut off or killed.

## What did not help on lossy links

There a WebSocket keeps the middle layer at 1% and 40 ms, and the base at 100 ms, where UDP keeps the top. We think that most freezes are climbs to a layer that Reno's window then cannot carry.
Each of these was a few lines, and none is committed. Without them the mean was 3.1% and 3.9%.

| Tried | Frozen |
|---|--:|
| Ignore NACKs, as a relay does a viewer's | 3.7% |
| That, and hold the higher layers while anything waits for the kernel | 2.9% |
| Tell the gauge that packets come in order | 3.5% |
| Also tell it of the kernel's repeats | 2.9%, with more time on the base layer |

We had expected the first to matter. Not tried: a ceiling from the kernel's rate of loss, which would also hold layers down after congestion; and [several connections](several-connections.md), which is what mended this for viewers.

**Also left.** A session stays on its WebSocket when UDP opens again; only a new standby looks for UDP. Off Linux the kernel does not say what it has yet to send, so only its own limit of 64 KB applies. An edge has no WebSocket.

**Tests.** `TestTheAgentOutlivesItsRelaysWhereOnlyTCP443Passes`, `TestTheAgentOutlivesItsRelaysWhereOnlyAProxyPasses`, `TestWhatAStallHoldsInAPublishersWebSocketIsNeitherShownLateNorCalledYounger`,
`TestAPublishersLateVideoIsDroppedAndItsConnectionKept` and `TestAPublisherTakesAWebSocketOnlyWhereUDPIsSilentForASecondAndWorksNowhere`.
