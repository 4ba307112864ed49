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

**Where the handshake passes and keyframes do not.** Found by the same runs. That no packet is large proves nothing, since a healthy camera may send none.

- A Go viewer that has had no frame for 1 s asks for its ICE checks to be answered twice: in 1,232 bytes, and then as usual (`transport/narrow.go`). After ten quick small answers with no large datagram
  between them, UDP counts as blocked. Of the 750 frames it now gets 631 at 1,000 bytes, the first after 3.9 s; 541 at 1,100; and 557 at 1,150. At 1,230 and 1,300 it stays, with 663 and 746.
  At first any frame ended a trial, which began after 1.5 s. That gave 124 and 232 frames at 1,100 and 1,150, since now and then a keyframe just fits.
- A page cannot send checks. It goes to a WebSocket if its video has holes for 3 s, and no frame, on a connection that has brought neither 150 frames nor a packet of over 1,150 bytes (`player/holes.go`).
  Chromium had been dark for good at 800 and 1,000 bytes. At 900 to 1,100 it now has a picture from the WebSocket after 6 to 9 s.

`TestAViewerLeavesAPathThatPassesAHandshakeButNoKeyframe` and `TestThePageLeavesAPathThatPassesAHandshakeButNoKeyframe` show the two. `TestAViewerWithNoCameraStaysOnAPathThatIsWideEnough`,
`TestOnlyLargeAnswersThatAreAllMissingCountAgainstUDP` and `TestOnlyHolesWithNoFrameAndNoLargePacketCountAgainstUDP` guard the other side.

**Cost.** A Go viewer with no picture is sent 1,232 bytes on each session every 10 s. An older relay sends none, and the viewer then stays. The page's module is 1 to 2.5 kB larger.
For a page that has just joined, congestion or heavy loss with small keyframes can pass for such a path. That was not measured.

**Found by a tester of that fix.**
- *Eight seconds of congestion sent a Go viewer to a WebSocket for good,* where 2% loss then froze it 5 to 8% of the time. A queue that is counted in bytes has room only for small packets, and one of 100 ms was not excused.
  No bound on the round trip would excuse every queue, or a policer. So the last check of a trial also asks for as many bytes in pieces of 360, and the path is narrow only if they all come.
  Under floods of 300, 500 and 1,400 bytes and a policer of 32 kbps it now stays on UDP (5 runs of 5), and at 2% loss afterwards was frozen 0.4% of the time.
  The cost: 1.5 kB a second more while large answers are lost, and a second more to leave a narrow path for each time that a piece is lost.
- *With an MTU of 1,280 to 1,420, a Go viewer of a stock encoder was dark for ever.* The trial passed, and the video's packets were larger. The answer is now as large as any packet of the session, and only that size vouches
  for the path; a standby asks for the size that was lost. The viewer now gets 638 of 750 frames, for none. If the camera begins after the viewer, it leaves up to 10 s later.
  `TestAViewerLeavesAPathThatPassesASmallTrialButNoKeyframe` fails without this fix, and `TestATrialTellsANarrowPathFromAFullOne` without the one before.
- *A page forgot such a path after a minute, and a later failover was dark for 10 s.* Its standby tried UDP again, and seemed to work, since it is sent no video. Now only a join tries again, and a page that finds holes
  ends its other sessions on UDP too. That failover took 0.9 s, and the first steady picture 5 and 9 s, for 9 to 11. `TestOnlyAJoinTriesANarrowPathAgain` and `TestAPageThatFindsHolesKeepsNoStandbyOnUDP` fail without that.
  The cost: a page whose path widens stays on WebSockets until it joins a camera; and one whose path does not pays for finding out again at a join that is over a minute later.

**Left.** At 1,150 bytes the page stays, and its picture keeps stopping; so it does if the path narrows later.

Nor does any viewer leave such a path within the 2 s that it may be dark. These are expected to fail. No shorter wait was tried, since the waits are what tells a narrow path from a full or lossy one.

| Test | On a path that takes no time, it leaves UDP |
|---|---|
| `TestAViewerLeavesANarrowPathInTime` | after 2.8 s; after 10.8 s if a smaller trial had passed just before the camera began |
| `TestAViewerLeavesAPathThatLosesItsHandshakeInTime` | after 10 s |
| `TestAPageLeavesANarrowPathInTime` | after 3.5 s |
| `TestAPageThatKnowsItsPathToBeNarrowJoinsInTime` | only when it has found out again |
| `TestAPageLeavesAPathThatMostKeyframesJustFit` | never |

**A fault of that,** found by a tester of it. On a healthy path the trial never rested, so a viewer with no picture drew 109 kbps of large answers, for 2.6. The small answer that would have rested it found its check already answered (`TestALargeAnswerRestsTheTrial`).

**WireGuard's MTU,** found by a tester of these fixes. At an MTU of 1,420, with an encoder whose packets are 1,400 bytes, the page was dark on 8 joins of 15, one for over a minute. Any datagram over 1,150 bytes vouched for its path (`player/holes.go`), and a small frame can be that.
A frame's last packet now vouches for nothing, and any other for 25 s if no frame has ever come. In Chromium 8 joins of 8 had a picture by WebSocket, after 5 to 8 s.
`TestTheLastPacketOfAFrameVouchesForNoPath` and `TestOneMiddlingPacketDoesNotVouchForAPathThatBringsNoFrame` fail without that. The cost: a page that gets no whole frame in its first 25 s, for any kind of loss, goes to a WebSocket.

**A test of that failed once** on a starved host, where even the publisher kept dialling again. Its viewers had left UDP in time. They take 3.7 to 4.4 s, and under stalls no longer than that and the time that was lost.
So the 8 s of `TestAViewerLeavesAPathThatPassesAHandshakeButNoKeyframe` no longer count what a witness has seen the host lose. As before, it fails if a trial never ends, begins after 6.5 s, or is sent no pieces.

**Where the handshake is lost too,** the viewer waited for its dial's 10 s. A shorter wait alone would take a busy relay for such a path, so the trial now also runs on a handshake that has stood for a second.
On real processes the first picture came after 2.6 s, for 10.3. `TestAHandshakeThatStandsIsGivenUpOnlyIfATrialFindsItsPathNarrow` fails without that. A relay that is slow with DTLS sends one large answer for each such handshake.
A path that passes large checks and no DTLS still takes 10 s.

## At the camera

A publisher has no other carrier, but it cuts its own packets. So it searches for its path's MTU, as in RFC 8899 (`transport/mtu.go`).
The probe is an ICE check with filler, which older relays answer too. A wrong verdict costs only some headers for 10 s, so it needs none of the viewer's care to tell a narrow path from a full one.

| When to search | |
|---|---|
| At the start only | Misses a VPN that comes up later. Not built |
| With each consent check | 4 kbps for each session, idle ones too. Not built |
| When the relay asks for a keyframe, at most once a second | Chosen. A lost frame always leads to that, and a healthy path pays one probe for each session |

`steadycast camera` ran in a namespace, behind a veth pair whose far end drops larger packets with no ICMP. These are the frames that `watch` got, in one run each:

| MTU | Before | After |
|---|--:|--:|
| 1,500 | 239 of 240 | 238 |
| 1,240 | 160 | 238 |
| 1,100 | 11 | 238 |
| 1,000 | 4 | 238 |
| Falls to 1,100 in mid-stream | 139 of 480 | 448 |

The fall cost two freezes of 0.5 s, and 7 s on the base layer, since the uplink's estimator takes those losses for a full link.
