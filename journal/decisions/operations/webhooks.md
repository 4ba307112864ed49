# Webhooks from a cluster with no leader

## The problem

A portal could learn that a camera had gone only by polling. An event must come though any relay dies, must be known for the same one when two relays send it, and must be true.

## Who knows

The relay that a camera leaves cannot tell "down" from "moved", and a dead one tells nothing. The catalogue keeps a silent camera for 10 s, and does not say whether it is late; adding that would change the beats.
So one relay asks all by HTTP each second, for what they see themselves. "Down" follows the rule of a [404](../cluster/silence-is-not-no.md): every member must have said so. Anything less is `camera.unknown`.

If every relay asked every other, sixty would make 3,540 requests a second, and send each event sixty times. With the first by address asking, and the others copying its ledger, it is 118, and once.
Nothing rests on there being only one: two that judge at once make the same events.

## The id

These were rejected on paper:

| A digest of the camera, the state and | fails when |
|---|---|
| the time, rounded | two relays see the change on either side of a boundary |
| the publisher's run | one run is late twice, and the receiver drops the second |
| a count | every relay restarts, and old ids come again |
| when the camera's own relay first saw that state | a cut heals: the "up" that must correct "unknown" has the first one's id |

What holds is the last of those together with the id of the camera's previous event. Neither depends on who judges.
An event waits 2.5 s before it is sent, so that the others have copied it even if one of their turns is late. Otherwise a sender that died with its camera could leave an "up" that nobody follows.

Lateness is smoothed by the camera's own relay, and not by the judge, for the same reason. A camera that has just arrived has no state for three samples, or a late one that failed over would be "up" for a moment.

A first version called a camera down when its edge lost its link. The cluster cannot ask an edge, so that is now unknown.

## On real processes

In [the same run](a-history-of-viewings.md#on-real-processes) as the history's, a receiver that shares no code with ours checked each signature. It heard six events, each once:

| Fault | Events |
|---|---|
| Three cameras start | three `up` |
| The sender, with two cameras, is paused for 14 s | none |
| A relay with one camera is killed, and another camera stops | `unknown` for the one that stopped, after 13.7 s |
| That relay comes back empty | `down`, after 11.7 s |
| The sender is drained, and a camera stops | `down`, after about 14 s |
| All relays are killed and restarted | none |

A fleet has not been measured. With 10,000 cameras the judge would read about 1 MB of JSON a second.
