# Falling back from an edge

**The problem.** When both relays of an edge failed, those on site had no picture, though the cluster and the link were well. A test marked as a known bug showed it.
That test gave the viewer only its token for the edge, and expected video from the cluster.

## Whose word opens the cluster

An edge is not trusted, and reads its viewers' tokens. So whatever a viewer shows the edge must open nothing else.

| Option | Who gains access | |
|---|---|---|
| The cluster takes an edge's tokens while that edge is silent, for the cameras that the edge may pull | Whoever has a token for the site can then watch from anywhere. So can somebody who was revoked only at the edge. Unplugging the edge is what opens the door | Not built |
| The edge hands out short tickets, made from its own token | The same people, for a ticket's life. A ticket must outlast the outage, or nobody can change cameras or redial | Not built |
| **The viewer has a second token, for the cluster** | Nobody | Built |

The old test asked for the first option, which breaks the promise that an edge's tokens open nothing else. Its replacement keeps its three seconds, and gives the viewer a second token.

## Go: two viewers and one screen

One viewer with two tokens would have to remember who had named each address. An edge could otherwise name itself as a relay of the cluster, and be sent the token.
Two viewers that share no connection cannot make that mistake, and the viewer's state machine did not change. The edge's viewer goes on dialling, which is also how it finds the edge again.

The two meet at a `screen`, which changes over only at a keyframe that is later than the last frame shown. The cluster's frames come sooner than the edge's, by one hop.
So the edge's first frame must end the cluster's turn even if it is not shown, or no frame of the edge's would ever be later.

The wait of 1 s is twice a failover within a pair. A shorter one would send a whole office across its thin link whenever one relay died.

## The page: it leaves

The edge serves its page's scripts, so that page must never hold the second token. Three ways were weighed:

- **The edge's page with both tokens** is the smoothest, and gives the token to a relay that is not trusted.
- **The cluster's page, preferring the edge,** cannot load while the link is down, and does not list the cameras that stay on site. A link that named the edge could also put a stranger's video on the cluster's page.
- **The edge's page opens the cluster's,** which has its own sign-in or token. This was built. It costs a page load, and the replay buffer.

The page asks the edge again after the cluster has answered. Otherwise a gap in the laptop's own Wi-Fi that ended between the two questions would send it away.
It does not return by itself: the cluster's page would have to trust an address from its link, and would load a page from there unasked.

## The return

At first both viewers simply ran, and the cluster's was closed at the edge's first frame. Both relays then sent video for 0.1 to 0.3 s, which breaks the promise of one feed, and 14 returns of 18 froze for 0.3 to 0.56 s.
The other way had the same fault: nothing kept an edge that woke from feeding a viewer that had just joined the cluster.

Now one of the two viewers always stands aside: it keeps its sessions, and activates none. They pass a baton, which says for how long the last relay may still send.

| Option for the return | |
|---|---|
| Close the cluster's viewer as soon as the edge answers | It leaves a working picture for an edge that may not have the camera |
| Have the edge fetch the camera, say farewell, and then activate the edge | One feed, but the picture stops for two round trips and a keyframe's request. It is what happens if the cluster's relay has not stopped within 2.5 s |
| **A drain's handover, whose Release the viewer carries** | Built. The cluster stops just before a keyframe, and the edge starts with it. The two need no session, and share no ticket |

At a round trip of 30 ms, the edge's first frame was captured 63 to 67 ms after the cluster's last in four runs, so one frame is skipped. Each had one feed on the wire.

The first version froze for 230 to 430 ms. The cluster's viewer had not yet shown the frame before the keyframe, so the edge's took the keyframe for a restart, and refused it on a layer that was not proven.

The page has no return, and so no such moment: it leaves one page for the other, and its sessions end with it.
