# A still trickled over an idle link

**Found by** an independent test of the inspector's page. On 500 kbps, after its source had stopped, a still took 62 s.

**Cause.** A transfer is paced by the video's reports. If the last frame met a queue, or its last packet was lost, no later report said that this was over. So the transfer kept to its trickle of 8 kbps, and so did all others on an edge's link.

**Fix.** Once a camera has stopped and nothing of it waits, its last reports hold nothing up.

**Tests.** `TestATransferHasTheLinkOnceItsCameraHasStopped` and `TestATransferHasTheUplinkThoughTheLastFrameMetAQueue`.
On real processes, ten tries without the fix did not meet the trigger. With it, six stills took 4.3 to 4.6 s on 400 kbps, and were three times as large, since they are fitted to the room.
