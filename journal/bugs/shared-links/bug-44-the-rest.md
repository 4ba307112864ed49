# Without NATS, a crowd that grew changed layer in lockstep, and one that thinned climbed late

Found by developers, in the trials of [bug 44's fix](bug-44-a-crowd-without-nats.md).

| How it showed | Cause | Fix |
|---|---|---|
| Newcomers trickled in, and up to six viewers fell in one second | Leftovers lie unevenly on the relays. One that had many took itself for overloaded when its hold ended, and did not take turns | What it had over its part when NATS went is no overload (`share/portion.go`) |
| The link was over 85% for 8 s | A relay that had few gave its newcomers room that the others' leftovers had taken | Its newcomers must fit in what it had |
| Half of a crowd left, and the rest climbed late and together | Their room was kept for 40 s, in case they were on their way to another relay | It is kept only for those who fall silent. After a goodbye, nobody climbs by a ramp from within the hold, which reads too high |

`crowd-grows-without-nats` and `crowd-thins-without-nats` hold on their own seeds and on seeds 1 to 20, and are in `regressions`.

In one trial, which we did not repeat on the final code, we drew 110 crowds of 6 to 36 behind four kinds of queue, took NATS from all relays or cut one off, and in most also changed the link, the crowd or the relays.
With these fixes, [that of an unheard relay](a-crowd-beside-a-relay-that-is-unheard.md) and [those of a halved link](a-crowd-whose-link-falls-in-a-ramp.md):

| | cases that break | good picture | kbps | padding |
|---|--:|--:|--:|--:|
| before | 52 | 98.8% | 1,076 | 7.1% |
| after | 28 | 99.5% | 1,061 | 6.8% |

One that had held now breaks `no_lockstep`: a drain without NATS, behind a fair queue. Most of the 28 are behind a fair queue or a policer.
A crowd that grows by half in 10 s still takes no turns.

Both are expected to fail, and no fix was tried: relays that do not hear each other cannot take turns.
`crowd-grows-fast-without-nats` breaks `no_lockstep` on 12 seeds of 20, and on none with NATS. `crowd-moves-without-nats` breaks it 13 to 18 s after the drain on 4, and on none of those without the drain or with NATS.
On two other seeds it breaks before any fault, some 40 s after the joins, which is [open too](two-crowds-with-no-fault.md).

**What failed, and is open.** `fair-queue-widens-without-nats` is still expected to fail. Behind a fair queue no ramp can find that the link has grown until the leftovers are gone, since a relay with none sees no queue.
We gave them back after 5 s, and not a minute. That scenario then held on 19 seeds of 20, and 19 of the 110 broke. But a link that grew within 12 s of the outage was still followed up to 15 s late, on 8 seeds of 8.
And any outage of 5 s cost most of a crowd a layer: behind fair queues the mean fell from 989 to 841 kbps, and in two cases the giving back itself broke `no_lockstep`.
Short outages are far more common than a link that grows in one, so that was worse than the bug. A fix needs word between the relays that does not go by NATS.
