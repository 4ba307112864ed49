# A path that loses every large packet (partly fixed)

Found by developers, while they tested other fixes.

**How it showed.** A Go viewer watched for 25 s across a path that silently loses UDP datagrams over a size, and on which a WebSocket works.

| Largest datagram | Frames, of 750 | What it did |
|--:|--:|---|
| 400, 700 | 0 | A new offer every 10 s: "the DTLS handshake did not finish" |
| 1,000 | 0 | One session, "starting" for good |
| 1,150 and 1,230 | 403 and 653 | Stayed on UDP, with a poorer picture |
| 1,300 | 746 | Nothing is lost |

**Cause.** One answer to an ICE check was taken to show that UDP works, and nothing ever unlearnt that.

**Fix.** If a dial ends with its DTLS unfinished after 2.5 s, while its checks are still answered quickly, UDP counts as blocked, and the next dial is a WebSocket.
A queue or a relay that has stopped does not count. `TestAViewerLeavesAPathThatPassesChecksButNoHandshake` and `TestOnlyAHandshakeThatStandsBesideQuickChecksCountsAgainstUDP` hold that.

At first one relay that was slow with a standby's DTLS was enough, though the picture came by UDP from another. A session that is open on UDP, and heard, now overrules it:
`TestARelayThatIsSlowWithDTLSDoesNotCountAgainstUDPThatWorks`.

**Cost.** The first picture still waits for the dial's 10 s. A relay that answers checks, but is too busy for DTLS, sends a viewer that has no such session to a WebSocket until it next changes relay.

**Left.** Where the handshake passes and keyframes do not, the viewer stays: `TestAViewerLeavesAPathThatPassesAHandshakeButNoKeyframe`. No fix was tried.
The page's rule would not do, for it or for the page, since any packet of over 400 bytes satisfies it; and a healthy camera may send none that is large.
A probe of full size, repeated beside small ones that get through, would tell. A publisher has no other carrier to try.
