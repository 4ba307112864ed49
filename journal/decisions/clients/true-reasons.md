# Reasons that claim no more than is known

A viewer alone on loopback read "others behind the same uplink need the room" for 13 s. One with no picture at all, behind 500 kbps with one layer of 2.5 Mbps, read "the camera's best picture".

## The cause

The policy's `Why` did two jobs. It steers the feed (how often a Proof is sent, whether a lagging relay may probe), and it is what people are told. What is a good enough guess for the first is a false statement in the second.

## Options

| | |
|---|---|
| Soften the words of `Shared` for everybody | Older clients have their own words, and would go on stating it. It also understates what is known at a site with a stated capacity |
| Change `Why` itself | It would move packets, since the feed reads it |
| **A second field, `Told`, and two new reasons** | Chosen. All 145 reports of `make same` are unchanged |

`Shared` is now told only where a stated capacity holds the layer down. An inferred crowd is `MaybeShared`, or `Starting` while nothing has found the link's end.
`Best` becomes `Undelivered` for 2 s after the relay has given up a frame, and in the viewer whenever its picture is frozen.

The lone viewer is still held low: only the statement is mended. One list of ceilings, each with its reason, would make `Told` needless.

## `watch --save`

Its queue was 300 frames, and it exited with 0 after dropping some. It is now 9,000 frames or 512 MiB. Through a pipe whose reader stalled for 70 s, a recording of 75 s lost nothing.
Holes are judged by time, and not by keyframes, since an agent that withholds late pictures goes on with no keyframe.
