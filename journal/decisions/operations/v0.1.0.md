# v0.1.0

The tag is commit `12c7ac3`: the first at which the whole job works, from a camera through a cluster that loses relays to a browser.
Later versions are measured against it. It does not keep every promise everywhere; [the results](../../../docs/reference/results.md) say where not.

| | Seeds held | Worst 1%, on the worst seed | |
|---|--:|--:|---|
| `steady-sweep` | 20 of 20 | 99.96% | padding 2.4% |
| `noisy-links` | 19 of 20 | 99.01% | |
| `changing-links` | 20 of 20 | 99.83% | |
| `field-vans` | 4 of 8 | 89.50% | frozen 0.73%, 971 kbps |
| `relay-faults` | 20 of 20 | 99.01% | failover 1.43 s at p99, 1.88 s at most |
| `stampede` | 20 of 20 | 99.18% | backbone 0.5% |
| `office` | 10 of 10 | 100.00% | fill 80% |
| `misleading-addresses` | 9 of 10 | 99.80% | |
| `search --cluster` | 369 of 500 | | no wrong frame, and never two feeds |
| `relay-faults`, on real processes | 4 of 6 | 98.59% | failover 1.24 s at most |

The table is from `58557ee`, with `relay-faults` and the search at the tag itself and the real processes at `4919599`. Between those commits came fixes to
a healing cut, to admission, to a frame's label and to the browser.

The work on speed came before the tag, so it cannot be measured against it. [Its journal](../speed/forwarding-cost.md) compares earlier commits.
At about this commit a relay with 300 viewers served 540 a core on a quiet host, and 362 to 459 on a busy one.
