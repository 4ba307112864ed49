# Repairs kept a thin link overflowing

Found by an independent study in the simulator, as [a crowd that its ramps freeze](../shared-links/a-thin-crowds-ramps.md), and by a search, as a freeze after a join.

**How it showed.** On a link that only just carried the base layer, a quarter of the packets were lost for seconds on end, and the picture froze again and again. A probe or a handshake began it, and it outlasted them.

**The cause.** The earlier attempts all went after the padding, which is only the trigger. The feed's pace is at least 1.2 times the layer, and more for a frame that is late. That is faster than such a link.
So once repairs waited, the queue overflowed, which called for more repairs. Most were also sent twice, since a loss that goes on soon passes for the link's habit.

**The fix.** Two drops from a full queue within half a second are an overflow (`feed/overflow.go`). For 10 s the base layer then goes no faster than what got through, or 1.03 times its rate, and each repair goes once.
That holds only on a link that is not known to be 1.5 times the layer, and not beside a download or on a radio.

| time frozen, seeds 1-10 | `thin-office` | `join-on-a-thin-link` |
|---|--:|--:|
| before | 5.1% | 5.8% |
| each repair once | 1.7% | 0.7% |
| a pace of 1.05 | 0.03% | 1.8% |
| both | 0.01% | 0.9% |
| both, with 1.1 | 0.04% | 3.7% |
| both, but only while the gauge finds the loss beyond chance | 2.7% | 4.9% |

**What failed first.** Any loss behind 20 ms of queue counted. A thin link always has that much, so links that lose packets by chance lacked the room for their repairs: frozen for 2.2% of the time, against 0.4%.
Now the queue must be near the deepest that was lately seen, and a loss behind less ends the overflow. Those links are as before.
With no condition on the link's rate or on downloads, viewers beside a flood had no picture for 16% of the time, against 4%.
The link's rate was at first taken only from probes, which a member of a crowd may never have sent. So it also acted on links that had just served five times the layer, which a pinned seed of `crowd-on-a-fair-queue` showed.
The survey's gate then caught it on links that lose 8 to 16% by chance, and beside BBR under CoDel, where two losses in a row now and then meet a queue. So none counts within 5 s of one that met none. Without that, `join-on-a-thin-link` held on all 220 seeds.

As built, `thin-office` breaks on 6 of seeds 700001-700060, by one or two freezes, where the first 20 all broke. It is frozen for 0.06% of the time, against 5.2%.
`join-on-a-thin-link` is frozen for 1.0%, against 6.2%, but still breaks on 2 seeds of 220, and is open.

**The tests.** `TestRepairsDoNotKeepAThinLinkOverflowing`, and `TestChanceLossOnAThinLinkDoesNotPassForAnOverflow`.

**The cost.** Beside a flood that leaves less than the base layer needs, an earlier form had no picture for 12.7% of the time, against 11.5%.

**What is left.** A ramp can still freeze one viewer for just over 0.2 s: `TestARampFreezesNobodyInAThinOfficeOnAnySeed`. To end the padding at the overflow left 6 seeds of 60 too.
`bystander-on-a-thin-link` breaks as often as before, on 13 seeds of 20 for 12. Its queue jumps by 100 ms with no padding sent, as the viewer dials a new standby. To count CoDel's drops as an overflow changed nothing.
