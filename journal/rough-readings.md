# Rough readings, and waits behind others' queues

Each of these turned a pinned scenario red on some draws of its luck (`STEADYCAST_SALT`), and was traced there.

| Scenario | Cause | Fix | Gain |
|---|---|---|---|
| `rfc8867/5.3` | After the link had grown, a probe of 14 ms met jitter. Its upper bound lasted 14 s, since the limit had "stood" so long. Or jitter spoilt the last probe on a link whose likely rate was 8% over the edge, and only up to 7% earned a long one | A limit after growth is as new as one after a fall. A long probe follows up to 25% over the edge | Both together: late climbs on 0 draws of 120, from 2 of 40 |
| `rfc8867/5.3` | Reports waited on a full return path. The feed took that for a stalled link, and stopped halfway through the keyframe that was to end a freeze | While a keyframe is on its way, reports may be as late as the last was | 4 of 120, from 9. The rest are 2.0 to 2.4 s after a fall that is heard of late |
| `rfc8867/5.6` | A download lingers at the top of its cycle, where every frame is late, and the less the feed sends the longer | One burst of up to 20 kB brings its next loss forward (`feed/crest.go`) | Over its two known waits on 0 of 40, from 13. Frozen 9.1%, from 11.2%. What it costs the download was not measured |
| `stalls-of-every-kind` | A few slow packets after a stall replaced a measured limit of 1.48 Mbps by a guess of 0.86, with no limit. After the next stall the pace overran the link | Just after a stall, a short reading keeps the benefit of its error | Seen on 1 draw of 8; not measured by itself |

**A mistake.** The first fix at first revived an upper bound that had lapsed, and `keyframe-every-second` climbed late on 3 draws of 16. Mended, it does on 0 of 32.
