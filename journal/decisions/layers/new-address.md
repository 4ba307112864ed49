# When a viewer's address changes

**The problem.** Video may not go to an address until it has answered a challenge, or a forged packet could aim a stream at anyone.
So a change costs four one-way trips: to be heard, to challenge, to answer, and to send. From about 40 ms one way that was a
freeze, and the largest cause of broken promises in [the search](../../bugs/failover/fault-search.md).

We expected [the frame in hand](../ages/playout-delay-in-the-go-viewer.md) to cure it. It took 72 schedules with such a freeze on a clean
link to 66. By the time of the proof the missed frames were too old. The relay sent them all the same, heard that they were late,
and only then asked for a keyframe.

The round trip of the challenge is now used (`feed/moved.go`):

- The shell says when it first hears the new address, and the feed stops sending to the old one.
- If what was missed will be too old by the proof, a keyframe is asked for at once. It is waiting when the proof comes.
- What went to the old address is written off. It is no queue, and no loss of the link's.

With 36 viewers on 5 to 60 ms, each moving every 20 s for 100 s, seeds 1-4 had 229 freezes with a median of 375 ms. They have 57,
of 260 ms. `regressions/new-address.yaml` keeps the case.

What still comes from the old address is no second move. It used to hold the feed in the middle of that keyframe, when reports were read late or the old path was the slower
(`regressions/new-address-read-late.yaml`).

An address that never proves itself holds the feed once in 10 s, for two round trips and 100 ms.

## During a drain

An outside check saw a viewer freeze for 0.29 s, whose address changed as it was handed over. We made that common: 12 viewers who move every 15 s, and four drains
(`regressions/drain-new-address.yaml`). There were three causes, and none is peculiar to drains. A handover only makes a keyframe that can be lost.

| runs of 100 with a freeze in a drain | 10 to 30 ms one way | 30 to 45 ms |
|---|--:|--:|
| before | 19 | |
| A repair may be a session's first packet. The viewer used to drop it, and yet report that it had come. | 0 | 23 |
| After a move, a keyframe that may have been lost is replaced in half the usual time, as after a stall. | | 11 |
| The rest of a clump that was half acknowledged is sent again too. Its packets share one send time. | | 7 |

With no drain at all, 9 runs on the longer paths have a freeze somewhere in their minute.

Two more were tried, on 100 runs at 25 to 60 ms with 130 violations. Checking the address after 40 ms of silence, not 60, left 112; but any jitter would then cost a check for each frame, so
it was not kept. Leaving 0 or 60 ms for large frames, not 30, left 142 and 136.

## What is left

In the cases that we read: a path of 50 ms or more, where most freezes are of 200 to 230 ms; a second change before the first is over; and a change just after two keyframes, when
[the ration](../../../internal/send/keyframe/keyframe.go) is spent. Sending a little to an unproved address, as QUIC does,
would not help: three times a report is not one frame.

A change of address is still the commonest cause in `search --cluster`: 22 of the 41 schedules in 300 that broke a promise. [Holding the frame in hand 25 ms longer](new-address-longer-hold.diff) after a silence
took those 22 to 16, but on fresh schedules 21 only to 17. It changed 28 other scenarios, and leaves less room for a late timer, so it was not kept. A longer first gap and an earlier check of the address added nothing.
