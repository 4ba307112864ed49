# Bug 53: a link just over an edge stayed a layer low

Found by the audit of tests and documents and the search in simulation.

**How it showed.** Links within 1.5% of an edge took 50 to 85 s to climb. One in `stampede.yaml` was low for 94 s.

**The cause.** A search ended as a no once the upper bound was within the edge's band, while the lower one was still short of it. That is right only if the layer's rate is read exactly, and it is often read 1% high. Nothing asked again for 14 s.

**The fix.** On a link whose queue has shown where it ends, the search goes on while the best guess is over the edge (`Straddles`). And that guess decides, once the lower bound is within 2.5% of it (`hemmedIn`).

| seeds of 20 that break | before | the guess decides | and the search goes on |
|---|--:|--:|--:|
| `links-at-an-edge` | 8 | 2 | 0 |
| `near-an-edge` | 2 | 0 | 1 |

The first has links just under an edge too, and none keeps a forbidden layer.

**The cost.** Padding there is 3.5% of the video, where it was 3.4%. [Bug 34](bug-34-other-ways-to-stay-low.md#the-cost) has the figures for ordinary runs.

**The tests.** Both scenarios, in `scenarios/regressions`, and `TestALinkThatEndsWithinAnEdgesBandIsStillAsked` fail without the fix.

**What is left (open).** The slowest climb still takes 25 s. Over lossy TCP one bad stretch of the window sets a limit, and the next search is 12 s later; that is not changed. `TestFaultsOverTCPKeepThePromisesOnAnySeed` is expected to fail.
`near-an-edge` still broke on 3 of seeds 1 to 50, [which is mended](an-edge-that-was-narrowly-missed.md).
