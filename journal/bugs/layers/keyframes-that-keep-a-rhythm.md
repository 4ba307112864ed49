# Keyframes that keep a rhythm kept a viewer low, or dark, for good

Found by a developer, with the generated bad spells.

[Bad spells](../../decisions/lab/recovery.md) found three ways. In each, what is bad luck once with a camera that heeds requests came round again with every period.

| How it showed | The cause | The fix |
|---|---|---|
| The relay chose a higher layer, and never sent it | Its keyframe waited on the uplink behind another layer's, and came over 45 ms after its twin on the base layer, which had then been sent | From a second after such a miss, frames wait as long as that keyframe took (`straggle.go`) |
| A WebSocket viewer was dark for good after its camera restarted | Each top keyframe was late on the shrunken window. A break is forgotten in 3 s, and they came every 4 | A layer is left if it waited 2 s for a keyframe and broke again within one (`restarts.go`) |
| With a keyframe every 1.1 s, a policer's old limit was never lifted | Under that limit a keyframe is slow, so each ended the search, which takes longer than the period | On the base layer, and with a period under 2 s, only a frame that would be late ends it |

**The cost.** While such a switch is awaited, a frame can be older by as much as the keyframe was. In such a search a base keyframe crosses up to 14% more slowly.

**The tests.** `TestAViewerClimbsWhateverTheRhythmOfTheKeyframes` and `TestALayerThatCannotStartAgainIsLeftThoughItsKeyframesAreRare`.
