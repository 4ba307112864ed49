# Uploading beside live video

## The problem

After an outage, hours of recording share the camera's uplink with its live picture. Left to TCP, on 8 Mbps with a queue of a second, the upload took 7.0 Mbps.
The viewer got 1,084 frames of 1,800, 41 of them on the top layer, with freezes of up to a second.

`TestABacklogIsUploadedInTheRoomThatTheLivePictureLeaves` sends both through one token bucket in the kernel, with Reno. Its flags make each row below. Delay, jitter and loss are on the video's way only, so TCP is at its quickest.
All figures are of one run, in kbps stored. The three layers take 5.3 Mbps on the wire.

## A test that could not fail

At first the bucket was on the sender's own interface, and the host runs BBR. An upload with no regard for the video then cost it nothing: 2,447 kbps, and no gap of over 106 ms.
Linux keeps a socket's share of a local queue short. The bucket is now on the way in, and `-blind` shows the harm above. The first two columns are from before that, so they compare only throughput.

## What was tried

1. **By the queue alone** ([the code](uploading-by-the-queue-alone.diff), as a diff from 4). It grew until the video's packets showed 8 ms of queue, and then cut its rate. With jitter it stored nothing.
2. **`scavenge`,** which stills use. It also knows the link's rate, from the spacing of the video's packets. It was as fast or faster everywhere, so 1 was deleted.
   Behind a policer it stored nothing: the estimator had once found a limit at the video's own rate, and on the top layer nothing probes again.
3. **And a floor that grows** by 40 kbps a second, and halves at congestion. That mended the policer. But it also grew past real limits, and after a minute or so froze the picture and shed a layer.
4. **That floor, bounded by the packets' spacing, and 85% of the room.** These two were not measured apart. This was kept.

| link | 1, 60 s | 2, 60 s | 3, 120 s | 4, 150 s |
|---|--:|--:|--:|--:|
| 8 Mbps, 40 ms | 1,674 | 1,975 | 2,061, **froze 364 ms** | 1,752 |
| 8 Mbps, 150 ms | 1,674 | 1,803 | 2,104 | 1,786 |
| 8 Mbps, 15 ms of jitter, 1% loss | 0 | 1,030 | 1,159 | 790 |
| 8 Mbps, policed | 0 | 0 | 1,460 | 1,443 |
| 6.5 Mbps, a queue of 100 ms | 670 | 773 | 773, **froze 402 ms** | 618 |
| 3 Mbps, so two layers | 335 | 429 | 515 | 378 |
| 20 Mbps, then 8 | 5,691, **froze 795 ms** | 6,354, **froze 355 ms** | 6,913, **froze 439 ms** | 5,805 |

With 4, every frame that the viewer got was of the best layer, and the longest gap was 180 ms. The last row may be luck: a link that falls to less than video and upload take together must queue both for a round trip.

The floor was then let grow by 3% a second, since `scavenge` stops at 20 Mbps, which a 4K source outruns. In 180 s the policer, the jitter and the fall stored 1,546, 859 and 6,125, with no gap over 153 ms.
On 60 Mbps the whole backlog went, a mean of 10,305.

While a wanted layer is shed, the upload rests for 30 s in each minute, so that probes see the link as it is. That halves what a thin link stores. What it gains was not measured.

## The real agent

RTMP at 1.5 Mbps, on 10 Mbps that was cut for 25 s of 150. The picture was stopped for 25.4 s and at no other time, the store had caught up by the end, and a clip from the relay had all 4,500 pictures, equal to the source's.
