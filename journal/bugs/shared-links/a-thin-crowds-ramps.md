# A crowd with room only for the base layer is frozen by its ramps

Found by an independent study in the simulator. Four base layers take 90% of a link with a queue of 100 ms.

**The cause.** On so thin a link the delays are noisy, so a ramp is not seen to have filled it, and pads on into a queue of 90 ms. That overflows, and repairs then keep it full for a second or two.

**What was tried**, on seeds 700001-700020 of `thin-office`, and of its twin whose link widens:

| | seeds that break | frozen | the twin's seeds that break |
|---|--:|--:|--:|
| as it is | 20 | 5.2% | 1 |
| a thin viewer's padding ends at a queue of 45 ms | 20 | 4.7% | 2 |
| at 30 ms | 14 | 1.6% | 2 |
| at 15 ms | 20 | 6.5% | 6 |
| no repairs into a queue that overflows | 20 | 5.8% | 1 |
| that, and 30 ms | 13 | 1.3% | 2 |
| a thin viewer pads to 1.25 times its last level, for 100 ms | 14 | 2.6% | 17 |
| its ramp ends at 1.5 times that level | 19 | 4.1% | 15 |

None was kept. The last two leave a crowd low when its link widens. The gain at 30 ms holds for a single threshold, which suits this queue, and still breaks most seeds. The study's own trial, of fewer and gentler ramps, left 6 of 20 and took the twin to 6.

**The fix** was [in the pace of the repairs](../layers/repairs-kept-a-thin-link-full.md).
