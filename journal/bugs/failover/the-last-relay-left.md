# A viewer gave up its standby on the last relay left

Found by developers, while they tested other fixes.

**How it showed.** Three of four relays paused, and a viewer's standby was on the fourth. Beside an upload it was still dark for up to 4.5 s, and for 3.6 s at a round trip of 200 ms.

**Cause.** The last relay hears nobody, and says that it is cut off. That reached the viewer before its active line seemed late, so it closed the standby and shunned its relay. It then dialled every paused relay first.

**Fix.** A standby that is cut off is replaced only once the active relay has answered a Ping that was sent no sooner than the standby's (`Lines.remote`). Publishers go by the same rule.

| Round trip | Longest gap of 60 seeds, before | Now |
|---|--:|--:|
| 30 ms | 2.0 s | 1.0 s |
| 100 ms | 2.6 s | 1.5 s |
| 200 ms | 3.6 s | 2.3 s |
| 30 ms, and an upload's queue of 200 | 4.5 s | 3.1 s |

**Cost.** A standby that is really cut off is replaced up to one Ping later, which is 250 ms.

**Test.** `TestAStandbyOnTheLastRelayLeftIsKept` fails without the fix.
