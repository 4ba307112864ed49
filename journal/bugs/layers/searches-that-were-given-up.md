# Two searches that were given up, and left a viewer low

Found by the search of bad spells, and on a real kernel. [The earlier entry](../tcp/searches-that-ended-too-soon.md) has how they showed.

## A window that an old loss left

**The cause.** Each search read TCP's window, which fell back while the search rested. Clusters followed each other until it had grown only behind a short queue.
They also ended when a cluster's last packet was delayed. But that packet had waited 45 ms in our own kernel, on a link whose queue holds 22.

**The fix.** Clusters follow each other on any connection that has lost packets, but none for 3 s. While the window holds one back, its queue is the least that its last eight packets met.

| spell 3951, 100 draws | not back in 30 s | slowest |
|---|--:|--:|
| they follow two searches in vain | 10 | 177 s |
| and the least queue | 6 | 184 s |
| they follow an old loss, and the least queue | 1 | 45 s |
| the same, beside the last form of the fix below and not its first | 0 | |

Before, two draws of six were never back. The first rule missed searches that took the window for a plain no, and so were not in vain.

**The test.** `TestAWebSocketOutgrowsTheWindowThatAnOldLossLeftIt`.

**The cost.** Such a connection may be padded for up to 7 s at a time.

**Not mended.** Spell 3569 was stuck on 12 draws of 12 with either of the first two rules. It proves the middle layer, and at once loses its window in a try for the top one.

## A cluster whose report was lost

**The cause.** The prober took it for harmful, and each one doubled the rest, up to 8 s.

**The fix.** A cluster of which nothing was reported is sent again, if a report is known to have been lost.

| which clusters are sent again | `lossy-way-back`, 288 viewers: a layer low | good picture | elsewhere |
|---|--:|--:|---|
| none | 25 | 97.1% | |
| all of which nothing was heard | 0 | 99.7% | It repeats those that were never sent too. Four pinned tests fail: a far WebSocket is dark for 16 s, and `narrow-with-no-address` freezes 2,659 times for 115 |
| those whose report was lost | 0 | 99.7% | Kept in the end, once it had been through the pinned tests |
| those, once the rest has doubled | 4 | 99.7% | Kept at first |

**The test.** `TestAWayBackThatLosesReportsSeldomKeepsAnybodyLow`. The scenario is still open: on more seeds, 18 of 220 break, where 4 of 24 did.
