# Edges

**The problem.** An office of 400 on 200 Mbps spent 90% of its time on the base layer, since each viewer took a copy across the link. Relays inside did not help.
They needed the cluster's secret, and nobody could dial them: a vessel's cameras were dark ashore.

## A cluster of its own

The first plan was a region that is believed less. But then every message of the bus, the mesh and the roll call needs a rule for what an edge may say,
and a vessel with no link would be "cut off" and keep every list incomplete. So an edge is a separate cluster with its own secret. Failover, drains and rivals inside it needed no new code.

Two kinds of session cross, and the edge dials both.

- **Inward, a pull.** The cluster takes from its Need only layers and keyframes. It counts at most one viewer, and no `from` or `contender`: a peer's pull can take a camera's name by those.
  The edge dials any relay, which serves it and names a `nearer` one. A redirect would have saved a handshake, but needs a way to insist when the camera's relay is out of reach.
  Heads are as between regions.
- **Outward, a publisher.** `publisher.Publisher` keeps the standby and fails over. Its senders are a pull's, which pass on questions about the camera's clock.
  Writing whole frames into a publisher would have dated them by the edge's own bound, which a pause of its clock can make too low.
  Each session is a `downstream`, so demand, keyframes and lag are handled once.

A ticket by which the cluster sends a site's viewers to its edge was not built. Tokens with the edge's own audience work offline too, and need no change in any client. The price is that [falling back on the cluster](falling-back-from-an-edge.md) takes a second token.

## One link, many senders

Pulls took turns only with others of the same pair of relays. An edge's come from six relays, and its uplinks from two.

| | `vessel-edge-nat` ashore: good | frozen | `office-edge-thin`: good | worst 1% |
|---|---|---|---|---|
| Each relay by itself | 93.2% | 0.77% | 94.4% | 55% |
| The edge adds up, gives turns, and sheds a top layer beside a base one; uplinks start on two layers | 99.4% | 0.58% | 99.4% | 93% |
| And a layer counts from when it is offered; a climb must fit the bottleneck | 99.4% | 0.62% | 99.7% | 94% |
| And a top layer is shed, with notice, once what is offered is over the bottleneck | 100% | 0.00% | 99.6% | 93% |

The first row has 12 and 3 seeds, and the others 16 and 4. In it, one camera was often left on its base layer beside two on top, on 5 seeds of 12.
The third row was meant to end the vessel's freezes, and did not: the first camera climbs before anybody watches the others, and is right to.
The fourth at first changed little, since it "shed" to the layer that it was on.

## What the faults found

- **A failover on site took 1.5 s, not 0.5.** A standby's idle pull was closed in the review that dialled it.
- **An unplugged relay took its camera back.** Its old session was still attached ashore, and its Ladder called every layer dead: two freezes of 0.55 s when it returned. The cluster now heeds only the Ladder of the edge's latest session, and an uplink ends with its camera's silence.
- **A drain froze those ashore for 0.3 s,** as the other relay waited for keyframes. That one now pulls the forwarded layers first, and goes on from a named frame.
  This made it worse, at 93.8% good against 96.2%: the old relay sent on what it pulled back for 300 ms, which filled the link and shed the middle layer. With that stopped, 12 seeds had no freeze.
- **A relay that lost the cluster kept its cameras** for as long as the cut lasted. It now hands them over if its peer is in touch, or the peer pleads for them.
  After a plea's usual wait of 1 s, viewers ashore had begun to try other relays, and 2 seeds of 15 took over 3 s. After 0.3 s, none of 24 does.
- **The cluster said 404 for a vessel's camera** from 6 s into an outage, while the crew watched it. A relay that remembered only what it had carried would still deny a camera that began meanwhile.
  So beats tell which edges are heard, and a silent one's whole `publish` grant is not known.

## Revocations with no link

A relay that starts must know what is revoked. Waiting for the cluster would leave a vessel dark after a power cut at sea.
So it goes on after 5 s if its disk, or its peer, has ever had the cluster's list. That is what it would have known had it not restarted.

## Still missed

After an outage of 1.5 s, viewers ashore who had a top layer took 2.01 s to have a picture, on one seed of nine. `office-edge-thin` breaks `right_layer` or `base_flows`, for a few viewers, on three seeds of seven.
