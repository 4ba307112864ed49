# When a camera and its viewers are on different relays

**The problem.** A relay that is cut off from the cluster still has its cameras, and nobody elsewhere can get them. Either the
viewers come to it, or the cameras go.

## First: move whoever is fewer

The relay waited for pulls to fall silent, dialled some peers to see whose fault that was, and sent a camera away only if its
stranded viewers would not fit. The others came to the camera. That was 944 ms of freeze at the median in `relay-faults.yaml`
(seeds 1-4). Commit `2d252b4` made it quicker, and weighed each camera's viewers here against those elsewhere.

Weighing kept failing the same way in [the search](../../bugs/failover/fault-search.md): a camera that stayed was out of reach of everyone who came
later. In seven of the ten slowest failovers that we read, the camera was still on a relay that was cut off. They took 3.3 to 5.7 s.

## Then: a relay that is cut off gives up everything

`194376e` removed the weighing. Each relay pings three others every 60 ms, and is cut off when none has answered for 180 ms. It says
so and serves on. A publisher moves at once if its standby is not cut off too. When the camera has gone the relay gives up its
leases, and the viewers follow it.

We had feared that this would freeze the many who were well served, to help the few. It does not: the old relay sends to the last
frame, the camera makes keyframes as it moves, and the gap is mostly short enough for the frame in hand to hide.
In `relay-faults.yaml`, seeds 1-8, that fault had frozen 798 viewers for 953 ms at the median. It now freezes 161, for 301 ms.

- A relay with a single peer never says it, since it cannot tell which of the two is cut off. Stranded viewers then come to the camera.
- One whose peers have all died says it too. Its clients find nowhere better, until [one comes back](#a-peer-that-comes-back).
- **The cost** falls on a camera that ignores requests for keyframes. Its viewers wait for the next one, where some need not have moved.

## Chosen: but a camera that nobody else wants stays

Review found the case that this got wrong: every viewer of a camera on its relay, and long paths to the others. Leaving froze them
for 4.1% of the time, where staying had cost 0.02%. Since `1ef08c8` a camera stays while all its viewers are here, the relay has room
and is not draining, and the bus was up when the cut came, so that the others know where to send a newcomer (`relay/reach.go`). That
case is at 0.00%. Once a camera has begun to leave, it does not turn back. Nor does one stay that [came after the cut](../../bugs/failover/a-camera-that-moves-behind-a-cut.md).

## A cut heals by fits

Cameras that had stayed through a cut of 8 s left just as it ended, in three real drills of eight, and their viewers froze for a quarter of a
second. `sim` never showed it. In the logs, one session came back half a second before the others and before the bus. Our reading is that the
relay took the cut for over, heard nothing more for 180 ms, and began a new one, this time with the bus "already down": the one case in which every
camera must leave. A test of that sequence failed. Now a relapse within 2 s is the same cut (`4919599`), and six drills since have not shown it.

## A peer that comes back

In one drill of six of `field-two-relays-lost.yaml`, every viewer froze for 340 ms when a paused relay woke. We guessed at stale video from the old relay. The record showed
that the camera had moved: its relay, with one peer paused and the other dead, had taken itself for cut off. The one that woke answered the camera's dial before the news of
its return had gone round, and passed for a refuge. A line that had been late was already distrusted for 350 ms, but this line was new. Now so is a new line to a relay that had failed.

In `sim` it takes the coordinator to be down as well, and showed on one seed of 40, which is `regressions/peers-come-back.yaml`. It shows on none now. To distrust every new line
would have been simpler, but would delay each camera that must dial its way out of a real cut.

## A camera follows its viewers

After a cut from its viewers, a relay is left with cameras whose viewers are all elsewhere. They stayed so for good, on the backbone,
and with two relays to lose. Now the publisher's standby goes to where most of them are, and 3 s later the camera is handed over as
in a drain. Moving the viewers back would have cost a keyframe and a handover for each.
