# Bug 58: a freeze at a new address (in part)

Found by the search in simulation, the audit of tests and documents and the review of the viewer.

**How it showed.** The 17th schedule of random faults changes a viewer's address at 51 ms one way. It froze for 200 to 245 ms on 13 draws of 20.

**The cause.** What the viewer had missed was given up with 30 ms still to spare, often only at the proof, and the keyframe was asked for then.

**The fix.** With 15 to 30 ms to spare it is sent again, and a keyframe is got ready too (`feed/moved.go`).

| sent again down to | keyframe too, under | draws of 20 that freeze | longest | violations of `base_flows` in `far-new-address`, seeds 1-10 |
|--:|--:|--:|--:|--:|
| 30 ms, as before | | 13 | | 60 |
| **15 ms** | **30 ms** | **5** | 260 ms | 58 |
| 15 ms | | 8 | over 300 ms | 56 |
| 6 ms | 30 ms | 4 | 319 ms | 62 |
| 15 ms | 50 ms | 6 | 260 ms | 54 |

**The cost.** Frames that turn out late hold the keyframe up, so such a freeze is about 20 ms longer.

**The test.** `TestWhatANewAddressMissedIsSentAgainWhileItHasAChance`.

**What is left (open).** The last column hardly moves: the gain is only in a narrow band of paths. Beyond it, [four trips and a keyframe](../../decisions/layers/new-address.md) take over 200 ms. `far-new-address` is expected to fail.
