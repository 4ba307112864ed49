# A WebSocket kept a layer that took over 85% of a policer

Found by a simulation. It is what was left of [bug 52](../layers/bug-52-a-forbidden-layer-behind-a-policer.md).

**How it showed.** Behind a policer of 3.8 to 4.05 Mbps every viewer on a WebSocket held the top layer for good.

**The cause.** TCP's window ends a search before any bucket is empty, and the search was taken as done. The layer itself seldom empties the bucket.

**The fix** (`bwe/sound.go`, `probe/sounding.go`). Once such a layer is being sent, padding tops it up to the least capacity that would require it, until more has passed than any bucket holds.
If it meets loss after loss short of the edge, the layer is barred, and that edge is sounded again every 17 s. A connection that loses packets by chance is not sounded.

**The tests.** `websocket-on-a-policer` broke `right_layer` on all of seeds 1 to 20, and breaks it on none. `TestAWebSocketClimbsOnceItsPolicerIsRaised` shows that the bar is lifted; on one seed of 20 that takes 34 s.
A sounding that went on after its link had fallen broke `websocket-at-a-fall`, so it now ends there.

**The cost.** It is dear. A viewer who is barred gets 1,341 kbps, for 3,324 that it should not have had. Its padding is 25% of the video, for 1.4%, for as long as the policer stays, and its frames are 199 ms old at p99, for 181.
It is frozen no more than before. Other WebSockets pay for a sounding of each new layer: with 0.5% loss and two failovers a minute, padding is 4.5%, for 2.8%, and the picture is good 94.9% of the time, for 95.0%.

**What is left (open).** A policer on a link that also loses by chance is found only if [the layer runs into it](a-websocket-behind-a-policer.md): `policer-on-a-lossy-websocket` is expected to fail, and does on five seeds of six. No fix was tried.

**A tester of the fix,** on a kernel's own TCP, found it incomplete. Two policed viewers of 15 kept a layer that takes 91 to 96% of the policer: a sounding that ran out of time counted as cleared, whatever it had dropped. That is [mostly mended](a-sounding-that-ran-out-of-time.md).
A bar did not outlast a failover, so the next relay sent that layer for up to 13 s. The viewer [now carries it](../../decisions/cluster/a-region-lost.md#the-layer).
On the base layer the link was sent 1.4 to 2 times the video, and not 1.25.

**It also costs links that lose by chance,** as does [the even pace](a-websocket-behind-a-short-queue.md). Twelve WebSocket viewers at 2 to 10 Mbps and 10 to 40 ms, on six fresh seeds:

| good picture (padding) | 0.5% loss | 1% loss |
|---|--:|--:|
| before | 97.1% (8.5%) | 93.2% (10.2%) |
| with soundings | 96.3% (11.5%) | 92.5% (10.5%) |
| and the even pace | 95.4% (12.4%) | 90.1% (12.0%) |

In simulation they are frozen no more than before. On real processes, on a noisy host, they were for 1.2% of the time against 0.7%, which has not been traced.
Both fixes stay, since each mends a case that failed on every seed. `lossy-tcp` is still expected to fail.
So is `TestChanceLossCostsWebSocketsNoMoreThanItDid`: on its seeds, at 1% loss, the picture was good 95.4% of the time before both fixes, and is for 91.9%. A far link [pays more](../layers/three-bad-spells.md).

**Slow climbs after a dip.** On a starved host the same tester saw 5 viewers of 8 stay low for 45 to 75 s after a dip, for 2 of 8 before. That it is worse than before could not be reproduced: in seven kinds of dip in simulation, two with a relay that stalls, the climb was no later.
But with 0.1% of loss it takes over 30 s on 2 seeds of 30, and did on 3. On the one that we read, probes were few and each read less than the link had, and no layer was barred. `websocket-slow-after-a-dip` is expected to fail. No fix was tried.
