# Rough readings, and waits behind others' queues

Each of these turned a pinned scenario red on some draws of its luck (`STEADYCAST_SALT`), and was traced there.

| Scenario | Cause | Fix | Gain |
|---|---|---|---|
| `rfc8867/5.3` | After the link had grown, a probe of 14 ms met jitter. Its upper bound lasted 14 s, since the limit had "stood" so long. Or jitter spoilt the last probe on a link whose likely rate was 8% over the edge, and only up to 7% earned a long one | A limit after growth is as new as one after a fall. A long probe follows up to 25% over the edge | Both together: late climbs on 0 draws of 120, from 2 of 40 |
| `rfc8867/5.3` | Reports waited on a full return path. The feed took that for a stalled link, and stopped halfway through the keyframe that was to end a freeze | While a keyframe is on its way, reports may be as late as the last was | 4 of 120, from 9. The rest are 2.0 to 2.4 s after a fall that is heard of late |
| `rfc8867/5.6` | A download lingers at the top of its cycle, where every frame is late, and the less the feed sends the longer | One burst of up to 20 kB brings its next loss forward (`feed/crest.go`) | Over its two known waits on 0 of 40, from 13. Frozen 9.1%, from 11.2%. What it costs the download was not measured |
| `stalls-of-every-kind` | A few slow packets after a stall replaced a measured limit of 1.48 Mbps by a guess of 0.86, with no limit. After the next stall the pace overran the link | Just after a stall, a short reading keeps the benefit of its error | Seen on 1 draw of 8; not measured by itself |
| `stalled-keyframe` | A stall caught a keyframe, and the one that replaced it waited on the camera's uplink behind the middle layer | A keyframe within 290 ms of the last goes ahead of the layer below | 8 ms, on the one freeze that was traced, of 204 ms. To pass only that layer's later frames gained 1 ms, since the viewer's link is then the limit |
| `slow-camera-drain` | A climb's keyframe and a handover's queued behind each other on a slow uplink | Around a handover such a layer is withheld | 2 of 41, from 10. By timed layers alone it was 7: the next relay has timed only the base |
| `failover-at-a-fall` | Frames that were in doubt kept the first layer's queue standing, and three base keyframes in a row were late | In a feed's first 3 s on a fallen link, a doubt stops the stream | 14 seeds of 120, from 16. The rest are the open case, beyond 54 ms |
| Bad spell 31700 | A link of 883 kbps was read as 525. Each base keyframe was paced into lateness, and with no picture no probe was sent | A keyframe that is late on an idle link refutes that reading, and the next may hurry | That viewer is back on 83 draws of 83 |
| `last-seats` | Two chance losses were over 5% of a thin layer's recent packets. A newcomer took that for a crowd, and spent 11 s on the base layer | Not while the link serves half as much again as the video | Seen on 1 draw of 33 |
| `crowd-with-no-address` | Behind a policer, the first viewer to be sure of its crowd left for another rate group, and took its evidence along | It stays until the group has agreed | 8 seeds of 96, from 11. Freezes rose from 3 to 6, and one seed broke `steady` |
| `far-and-late`, with `--max-asymmetry` | Probes of a layer whose keyframes had no time to spare put frames in doubt. Each doubt called for a keyframe, and four late ones withheld the layer for five minutes | No probe while such a layer's late keyframes are remembered | Seen on one seed; not measured by itself |
| `fair-queue-long-without-nats` | A fair queue spared one newcomer until the rest had stopped. It read the whole link, and took the top layer | A layer two above its address's share takes two readings | 1 draw of 10 still breaks: two viewers leave the pool, and read the link between them |

**A mistake.** The first fix at first revived an upper bound that had lapsed, and `keyframe-every-second` climbed late on 3 draws of 16. Mended, it does on 0 of 32.

## Changes of layer beside a download

The survey's gate allows links 0.48 changes a minute. They had crept from 0.45 to 0.47, and the new draw gave 0.49. Nearly all quick reversals were beside a download. On fresh seeds of those three kinds:

| Each against the last that was kept | Seeds | Changes a minute | Good picture |
|---|---|--:|--:|
| Before | 11-30 | 1.13 | 97.3% |
| **A climb that breaks at once has failed, and is not tried again at once** | | 1.06 | 97.7% |
| It counts as two failures | | 1.08 | 97.3% |
| No climb while over 8% is lost | | 1.06 | 97.6% |
| No climb with under 180 ms to spare | | 1.07 | 97.7% |
| No climb while the queue is above its mean, or just after a probe; this costs 2% of the rate | | 1.04 | 97.3% |
| The first, again | 11-40 | 1.07 | 97.3% |
| No climb just after a probe | | 1.11 | 96.3% |
| **No probe in a layer's first 3 s** | | 1.05 | 97.2% |

The last gain is small, and may be partly chance.
