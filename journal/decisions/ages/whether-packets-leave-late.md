# Do packets leave a loaded relay over 400 ms old?

**The question** was left by [a zone lost on real machines](../cluster/a-zone-lost-on-real-machines.md), where 15 to 182 of 110 million packets arrived that old.

**The tap.** A packet socket in each relay's network namespace took the kernel's time of every packet of video to a viewer. Cameras shared the machine's clock, so each age is exact.
Six relays in three zones carried 240 UDP viewers of six cameras, on four cores. In each run of 75 s one zone was killed and restarted, and another cut off.

| Beside that | Cameras' own delay | Packets | The oldest, as it left | The oldest frame that was delivered |
|---|---|--:|--:|--:|
| Nothing | none | 824,407 | 125 ms | 216 ms |
| Each relay stopped for 10 to 450 ms, every 1.5 s | none | 817,652 | 352 | 361 |
| The same | up to 350 ms | 360,493 | 352 | 370 |
| Forty busy loops | none | 348,376 | 373 | 361 |
| The same | up to 330 ms | 102,079 | 351 | 371 |

**None of 2.45 million left late.** A feed stops at 370 ms, and a write is dropped if it is 30 ms behind that decision, which is checked just before each system call.

**What this cannot show.** At the real machines' rate it would have met between none and four. Repairs, parity and TCP were not tapped.
One way is left, by reading: a host that takes the core between that check and the kernel's sending. That is one write of up to 128 packets, which fits the counts, and no program can close it.
