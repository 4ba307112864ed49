# Without NATS a crowd oscillated in lockstep, or stayed low

Found by the check on real processes.

**How it showed.** 24 viewers shared an uplink, NATS was down, and the uplink was halved or the crowd doubled. They climbed together, froze and fell, every 13 to 18 s. If the uplink grew, 14 of them stayed too low for good.

**The cause.** So that leftovers stayed where they were, an isolated group went on padding against the whole group's last mean edge. Members who lost a layer then padded at a quarter of the ramp, and the link read as roomy as before.
To guard against that the share could never rise. And nothing told a relay of newcomers until they had overfilled the link.

**The fix** (`share/hold.go`, `share/isolation.go`) acts only on a relay that hears no other.

- That hold ends at the first real change: many members lose a layer, ramps read another share, or leftovers must be taken back. Each relay then makes its own members' weights average one, so ramps read the fair share again, and it may rise.
- A relay counts its own newcomers into the group's size at once, and fits them into what its other members had.
- Ramps are not cut short at the known capacity. Relays' ideas of it differ, and the last to stop read the link to itself: 4.4 Mbps of 2.05.
- Members watch a ramp from its start, since the link may be full before it reaches their video. Two low readings are believed though they are not alike.
- Behind a fair queue the light members stop at their edges, and can learn nothing. There the leftovers are given back after a minute, in an order that the relays agreed on before, and all pad alike.

| | seeds that break: before, of 5 | now, of 20 | good picture | kbps | padding |
|---|--:|--:|--:|--:|--:|
| `crowd-shrinks-without-nats` | 5 | 0 | 94.6% → 100% | 737 → 636 | 4.8% → 6.2% |
| `crowd-doubles-without-nats` | 5 | 0 | 91.4% → 100% | 735 → 680 | 4.4% → 4.5% |
| `crowd-widens-without-nats` | 5 | 0 | 71.6% → 100% | 635 → 941 | 8.5% → 3.9% |

On real processes the halved uplink now keeps every promise. Of [the bad spells](../../decisions/lab/recovery.md), 21751 holds, and 21207 and 21322 are no longer stuck, but late.

**The cost.** We took NATS away from 150 crowds of the survey's kinds, and in 60 of them also changed the link, added viewers or killed a relay. These seeds had not been worked on.

| | cases that break | good picture | kbps | padding | frames' age, p99 |
|---|--:|--:|--:|--:|--:|
| all 150 | 52 → 19 | 95.7% → 99.3% | 1,219 → 1,254 | 6.6% → 6.6% | 159 → 156 ms |
| `floor`, where nothing changes | 0 → 0 | 100% → 100% | 1,301 → 1,301 | 3.4% → 3.7% | 131 → 142 ms |
| `shaper`, likewise | 0 → 0 | 100% → 100% | 946 → 946 | 4.6% → 5.0% | 139 → 154 ms |
| `download` | 5 → 4 | 95.7% → 95.3% | 1,100 → 919 | 11.5% → 14.5% | 225 → 213 ms |

One case that had held now breaks, with three freezes behind a fair queue. On ten other seeds `download` gained 19 kbps. The survey's own `faults` and `crowds` showed no difference.

Leftovers that are taken back are not handed out again until NATS returns.

**What failed.** Letting the light members pad past their edges after one ramp that found no limit: behind FQ-CoDel it froze the holders of leftovers. Believing one high reading after such a ramp: a relay read its neighbours' absence as room.
Having everybody pad alike whenever the queue's kind was unknown: holders of leftovers then depressed the reading, and a crowd that began without NATS was 13 s late.

**The tests.** Those three, on 21 seeds each, and `fair-queue-long-without-nats`, in `regressions`, and `share/isolation_test.go`.

**What was left.** A crowd that grew or thinned, and a fair queue that widened: see [the rest of it](bug-44-the-rest.md).
