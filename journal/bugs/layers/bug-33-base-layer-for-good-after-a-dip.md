# Bug 33: after a dip a viewer stayed on the base layer for good

Found by the check on real processes and the search in simulation.

**How it showed.** A link fell for a few seconds and came back. Behind a policer no viewer ever climbed again, and each was sent 40 to 55% padding. On real processes half did not.

**The cause** was three beliefs that outlived the dip.

| Belief | Why it never ended | Now |
|---|---|---|
| The link may be a policer that has fallen and kept its bucket | That bucket came off every probe's proof, but no probe was sized for it. So each proved about 100 kbps | `Estimate.Hidden` counts it |
| Ramps have found a policer of 600 kbps | Only a ramp that filled the link could change that, and none did again. A viewer who took itself for one of a crowd was held to it | It is forgotten once ramps pass twice the level at which it dropped |
| The prober has found such a policer | Each search only doubled the old rate, and the budget then allowed one in 12 s | When one has met no limit, the next goes for the edge |

We did not put a time limit on `Shallow` itself. A short queue that was forgotten would be learnt again from a broken keyframe, every time. It no longer costs a layer, and its bucket is paid for once in each dip.

**The cost.** A search after such a dip is larger. In `policer-after-a-dip` padding is 3.1% of the video, where it was 55%. [Bug 34](bug-34-other-ways-to-stay-low.md#the-cost) has the figures for ordinary runs.

**The tests.** `regressions/policer-after-a-dip.yaml` and `base-for-ever-after-a-dip.yaml` hold on seeds 1 to 20. On real processes, all 12 viewers now get their layer back after three dips.
`TestAfterADipTheLayerComesBackBehindEveryKindOfQueue`, `TestAPolicerIsForgottenOnceRampsPassFarBeyondIt` and `TestAPolicerThatHasRisenIsSearchedForAtTheEdge` each fail without their fix.

**What is left.** Behind a queue of a few packets, a climb can fail by its own keyframe and be 6 to 8 s late: 2 of 540 generated dips.
Behind a policer with jitter the layer was back only after up to 48 s. A viewer in its first minute who finds room again suspects a crowd, and climbs only as far as a ramp allows.
A ramp that met a policer allowed nothing, and to repeat it alone made the viewer miss the next, which alone could clear it. Now such a ramp allows what got through, and is repeated only if all took part in it
(`TestASuspectBehindAPolicerMayHaveWhatGotThroughInARampOfEverybodys`, `TestASuspectBehindAPolicerDoesNotMissEverybodysRampToRepeatAnother`).
Over 20 seeds of `policer-slow-climb` good picture rose from 98.1% to 99.6%, and on its own seed the layer is 4 s late, where it was 17.
But as many seeds broke, [for another reason](jitter-behind-a-policer-is-no-limit.md).

**An attempt to break it.** We generated 1,500 bad spells for one viewer, each with 75 s of calm after it: dips, repeated dips, outages, downloads, other traffic and hops, on seven kinds of queue, seven ladders and five keyframe periods.

| | UDP, of 1,005: before | after | WebSocket, of 495: before | after |
|---|--:|--:|--:|--:|
| never on the right layer in the last 40 s | 37 | 0 | 9 | 0 |
| back, but after more than 30 s | 8 | 2 | 2 | 0 |
| padding over 20% in the last 40 s | 21 | 0 | 7 | 9 |
| a freeze in the calm | 1 | 1 | 8 | 9 |

The WebSockets that pad or freeze are all behind a policer or a queue of a few packets, [which](bug-52-a-forbidden-layer-behind-a-policer.md) were [mended later](bug-34-other-ways-to-stay-low.md). "Before" also lacks bug 29's reset; just before these fixes, with it, 9 froze too.
