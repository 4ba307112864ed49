# The browser player

*This was the JavaScript player, which [the Go viewer has replaced](one-viewer.md).*

**Problem.** A page must keep the same promises as the Go viewer, with less to hold on to. It sees no packets,
cannot stop the browser from acknowledging them, and its timers are slowed when its tab is hidden.

## Failover waits out a whole lease

The Go viewer counts the old relay's lease from the last packet that arrived, so the lease has nearly run out by the
time that it is sure of the fault. A page does not know when the last packet came: padding never reaches it. It could
read a packet count from `getStats`, but a packet that arrived between that reading and the closing would renew the
lease unseen. We chose to be slower and right: close, then wait the whole lease, about 670 ms.

Longest gap between frames on the screen, in Chromium on the demo's 8 Mbps link, three runs each
(`go test ./web -count 3 -v -run OutlivesItsRelay`). The fault hits the camera's relay too, and the picture came back
on the top layer each time, which in this footage means up to 600 ms for a keyframe.

| fault | gap | marked as not live after |
|---|---|---|
| kill | 1.43 to 1.55 s | 260 to 286 ms |
| pause | 1.53 to 1.58 s | 282 to 285 ms |
| pause of the standby too | 2.07 to 2.13 s | 255 to 277 ms |
| drain | 100 to 117 ms | never |

That is inside the 3 s promise, and not inside the 1.5 s that we aim for.

## The gate holds frames that overtake their keyframe

VP8 frames reach the transform as they become whole. If a keyframe needs repair, the frames after it come first. A gate
that dropped them, as it drops everything before a keyframe, would pass the keyframe and leave the decoder with a hole
behind it. So a closed gate holds fresh frames, and lets them through with their keyframe.

## Time comes from the worker

The Pings that renew the lease run on a tick from the gate's worker, not on the page's timers. In a real window, a
tab that was hidden for 100 s kept its session and its layer, and the relay saw no stop.

## A wall pauses its small pictures

Capping the small pictures at the base layer is enough while the link carries all the base layers. With three cameras
on the demo's link, sampled twice a second:

| link | caps alone: the focused picture | with `thrift.js` |
|---|---|---|
| 5.5 Mbps | top | top |
| 2.5 Mbps | middle | middle |
| 1.2 Mbps | base | base |
| 700 kbps | stopped most of the time, like the other two | one small picture paused; unbroken after 5 s |
| 450 kbps | stopped in every sample | both paused; unbroken after 5 s |

## What failed on the way

- **No control message reached Chromium**, though the tests against Pion passed. When the browser's first Ping came before
  our side had opened the stream, the stream had no payload type, and Chromium dropped all that we sent on it.
- **Firefox would not connect to the demo.** We knew that it refuses a loopback candidate. It also refuses an answer to its
  check that says it came from loopback, so both ends of the emulator's tunnel need another address.
- **A page died for good after 500 dials.** Chromium refuses to make a connection while 500 closed ones await collection, and
  an idle page collects nothing. Twelve players on a dead relay got there in a minute, and were still dark after it came
  back. Each connection now carries 4 MB that nobody touches, which the collector counts: after 976 dials all twelve came back.
- **The first test for decode errors was unsound.** It compared frames received with frames decoded and dropped, and we
  could not show that a failed frame is not counted as dropped. It now reads Chromium's log, and cutting one frame short
  makes it fail.

Bulk padding was checked before the relay existed: Chromium and Firefox each reported 100 of 100 padding-only packets
on the RTX stream, with 4, 400 and 1,160 bytes of header extension, before any video.
