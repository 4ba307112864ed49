# A layer low for minutes, after a host was busy

**The problem.** On real processes, viewers on separate links stayed a layer low for minutes after their host had stalled. A relay's `stall` does not show it in `sim`, since the relay knows of that.
A link of 2 Gbps before everybody's own does, if it keeps slowing for 15 to 20 s. The worst viewers then had 37 to 43% good picture, much as [on real machines](../../decisions/cluster/a-zone-lost-on-real-machines.md). We have not run those again.

We looked for one cause, a false crowd. The first case that we traced had none.

## A wire was taken for a radio

Each stall is remembered for 20 s, up to two minutes. Meanwhile the link is [followed by its frames](../../decisions/layers/frames-are-probes.md) and never probed, and the top layer needed about 7 Mbps, not 4.4.

A shorter memory would have changed every cellular link. Instead the habit ends after 12 s with no stall, in which the mean rate has stayed within a tenth. The stalls are still remembered, so one more brings it back.

| Worst five of thirty, on two seeds | Before | After |
|---|---|---|
| Thirty stalls of 50 to 200 ms | 76, 74% | 100, 100% |
| Twelve of 100 to 600 ms | 42, 43% | 99.7, 66% |
| Thirty, and a relay dies | 43, 43% | 99.6, 77% |

Those who are left have links within 2% of the top layer's edge, which probes read 2.5% low. That was not traced further.

## A crowd outlived its bottleneck

If the host slows and does not stop, its viewers do share a bottleneck, and rightly form a rate group. That hands out leftovers. Then the host recovers. Members with leftovers pad faster and fill their own links, and the rest
stop at their edges. A full fair queue reads just so, and the capacity that follows from it fits the layers that all have, whatever those are. Established members never repeated a ramp alone, so nothing could end it.

| Option | |
|---|---|
| Now and then, all pad alike | Not built. Behind a real fair queue it squeezes those who have leftovers |
| Go by the link's widest rate alone | Not built. Probes stop at the layer's edge, which is also where a true crowd's ramp ends |
| **A member with leftovers repeats the ramp alone** | Chosen. If its link is full at the same rate, it leaves. When three have on one relay, the group starts afresh |

| Worst five, on five seeds | Before | After |
|---|---|---|
| 14 viewers on 4.5 to 4.8 Mbps | 100, 38, 37, 38, 37% | 100, 100, 98.6, 98.9, 100% |
| 31 on 1.8 to 3.5 Mbps | 37, 38, 100, 85, 92% | 100, 93, 100, 85, 92% |

The slowest is now back 53 s after the last slow spell, where 30 are promised.

Only a member that was once alone is tested, so crowds that form as they join send what they did. A false crowd of viewers who all joined during the trouble, or who have failed over since, can therefore still last. [All are tested now](a-crowd-that-joined-in-trouble.md).
