# A camera stayed where nobody could pull it

**How it showed.** On real processes, in three ways. In each the viewers were dark for as long as the fault lasted.

- Only the HTTP side of the camera's relay died, as when its proxy does. Its UDP sessions and its NATS lived on. WebSocket viewers lost their picture, and no newcomer got one.
- One of two relays was cut off from the other and from the viewers, but not from the camera.
- So were two of four, which held both of the camera's sessions.

Found by a tester.

**Cause.** A camera left only a relay that [knew itself to be cut off](../../decisions/failover/cut-off.md), by hearing none of at least two peers. In these cases it hears some, or has only one.
Nor can it learn the truth by asking: that a peer is silent does not say where the viewers are.

**Fix.** The relay where the publisher stands by does know. If viewers have waited there for a second, or on a relay that pulls from it, and the camera's relay does not answer its pull, it sends a Plea, which the publisher
passes on (`relay/plea.go`). That needs neither NATS nor any path between the two. The camera's relay then hands the camera over, as in a drain, but only if that leaves nobody behind:

- it can pull from the other, which it tries first; or
- nobody pulls from it, no viewer has found it in the last second, and all its own viewers stand by on the other.

The publisher still sends each frame to one relay, so the camera is never shown from two places. After such a move it passes on no plea for 5 s, and twice as long each time, up to five minutes (`publisher/plea.go`).
With two sites the standby may be on the wrong one. So a relay that has lost several peers, and has no viewer for a camera, sends its publisher to look for them, as it does [for a rival](../publishers/bug-26-a-displaced-publisher-came-back.md).

Plain clients needed two more things. A relay where the publisher stands by no longer answers 404 when it has lost the camera's relay. And a plain client was redirected to the dead proxy each time that it asked, since NATS still heard that relay.
Now one that comes back within a minute is served where it asks, if the other does not answer this relay either (`server/detour.go`).

**Tests.** `TestACameraLeavesARelayThatTakesNoOffers`, `TestACameraLeavesARelayThatIsCutOffFromItsViewersAndTheirRelays`, `TestViewersWhoCanFollowACameraDoNotKeepItFromThoseWhoCannotCome`,
`TestARelayWhereTheCameraStandsByDoesNotTellAPlainPlayerThatThereIsNone`, `TestAViewerHasAPictureThoughTheProxyOfTheCamerasRelayIsDead` and `TestAPlainClientIsNotRedirectedToADeadProxyForEver` fail without it. `TestACameraStaysWithViewersWhoCouldNotFollowIt`,
`TestACameraStaysWhenItsViewersCanComeToIt` and `TestPleasDoNotKeepACameraOnTheMove` hold it back. On real processes the three cases now cost 1.4, 1.9 and 2.3 s, once each. A stock player that joins by another relay has its picture in 3.8 s.

**What it cost.** A new message, which an older publisher ignores, and so stays. Viewers who were well served on the old relay freeze once: for about 0.3 s if it can pull, and otherwise for a failover.
Unwatched cameras dial for 3 s when a second relay is lost. A plain client that comes back to be redirected again can wait a second for the answer.

**Still open.**

- Viewers on both sides of a split who can each reach only their own: those away from the camera are dark (`TestViewersOnBothSidesOfASplitHaveAPicture`). To move the camera would only change who is dark.
  It would take a publisher that sends to two relays, at twice its uplink. With two sites, any viewer on the camera's side holds it there, since its standby is on that side too.
- A stock WHIP encoder has no standby, and cannot be moved. If its relay were to hang up on it, it would dial the URL that it was given, which may be the dead one, and its present viewers would be dark too. If only the proxy is dead, [it is pulled all the same](../publishers/a-pull-past-a-dead-proxy.md).

**A fault of the fix,** found by a tester of it. Between two relays that could not reach each other, every other plain player at one address was kept where a stock encoder could not be had.
A claim now says `stock`, and such a player is always sent on. `TestAPlainPlayerIsNotKeptWhereAStockEncoderCannotBeHad` fails without that.

**Three more,** found by the same tester.

- When only what the standby's relay sent was lost, the camera was called away from viewers who were well served, and they were dark for 6 to 8 s. That relay counted the standbys that it heard, which does not show that they hear it.
  A standby repeats a Ping that is not answered, so now it counts only if a Ping since the camera went missing was followed by a full pause. `TestACameraStaysWithViewersWhoDoNotHearTheirStandby` fails without that, on 16 seeds of 20.
  It costs up to a second more before a camera moves with viewers who must follow it. One whose standby is pinged often, as on a bad link, holds the camera while that lasts.
  *That is still open if the cut reaches the viewers late,* in the second or so between the Ping that is counted and the move. The camera then goes, and they are dark. In simulation it did so on 8 seeds of 8 for a cut 1.4 s after a viewer had begun to wait there, and on none up to 0.6 s.
  `TestACameraStaysWithViewersWhoHaveJustStoppedHearingTheirStandby` is expected to fail. A later Ping would shorten that time and delay every move, and a cut just after the move does the same harm.
  *A cut that spreads both ways does it too.* A tester saw that since the [roll call](only-tcp-of-the-cameras-relay.md), such a cut 1.6 s after the first strands viewers: 2 cuts of 5 on real processes, and none of 5 before.
  In simulation it does so on 8 seeds of 8 at 1.6 s, and on none up to 1.4 s. Before the roll call it did on none at 1.6 s, on 4 at 1.9 s, and on 7 at 2.2 s, when the camera had just gone. So that harm comes sooner, as the move does.
  `TestACameraStaysWithViewersWhoHaveJustBeenCutOffFromTheirStandby` is expected to fail. [Four fixes failed](what-still-keeps-viewers-dark.md#a-cut-that-spreads-to-the-viewers).
- A Plea went through the oldest standby session only. If that was a displaced publisher's it was dropped, and the camera stayed. It now goes through each.
  `TestADisplacedPublisherDoesNotKeepACameraOnARelayThatTakesNoOffers` fails without that.
- A standby that had gone beyond a split to look for viewers stayed there when some came on the camera's side, so the next failover took the camera from them. It now comes back, unless a rival is heard of (`relay/split.go`).
  `TestAStandbyComesBackFromBeyondASplitWhenItsCameraHasViewers` fails without that. It costs a handshake each time that the camera gains or loses its last viewer in a split. A relay that dies in the two seconds before it is back still does that harm.
The next tester showed the same with a camera that its viewers hold where it is. Only one player in 10 s is now kept to call a camera (`TestOnlyOnePlainPlayerIsKeptToCallACamera`). It was a minute at first, and a third tester was dark for that long when the first player had left (`TestAnotherPlainPlayerIsSoonKeptIfTheCameraHasNotCome`).
That one is dark until it dials again, and `TestNoPlainPlayerIsKeptWhoseRedirectWouldHaveWorked` is expected to fail. The fix stays, since behind a dead proxy all plain players were dark for good.
