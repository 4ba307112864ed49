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

## What the return costs

On real processes both sent video for 0.1 to 0.3 s at a return, which breaks the promise of one feed, and 14 returns of 18 froze for 0.3 to 0.56 s. The edge's first keyframe is no later than the cluster's last frame, so the viewer waits for another.
Closing the cluster's viewer as soon as the edge answers would end the overlap. But it would lengthen the freeze, and leave a working picture for an edge that answers and cannot get the camera. The cure is a handover at a named frame, as in a drain, which was not built.
