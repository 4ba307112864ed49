# The whole target, in virtual time

## The question

`harrowgate-world` had never been run whole. Does the design hold at 10,000 cameras and 60,000 viewers when CPU is free, or does something break that `world-small` is too small to show?

A run takes over nine hours of CPU and tens of gigabytes, so it needs a machine to itself. On eight cores that other measurements kept interrupting, it had two minutes of CPU in ten, and was stopped.
One borrowed machine of 32 cores is the smallest that ends it within an hour.

## The run

At `41bc7724`, seed 9: 36 minutes, 621 minutes of CPU, and 54 GiB under a limit of 56. The 32 workers kept 16 to 21 cores busy, and 12 while the crowd joined its one camera. We did not profile what the rest waited for.

| Viewers | Count | Worst 1% | No picture | Failovers over 3 s | `right_layer`, `steady` and `base_flows` |
|---|--:|--:|--:|--:|--:|
| The crowd on one camera | 2,000 | 92.7% | 4.15% | 876 | 0 |
| WebSockets behind policers | 1,000 | 79.3% | 2.15% | 29 | 439 |
| The office | 400 | 90.1% | 1.54% | 8 | 6 |
| Vans in the lost region | 9,600 | 93.4% | 1.79% | 279 | 66 |
| Viewers who change cameras | 1,000 | 94.1% | 3.25% | 15 | 8 |
| The rest of that region | 16,000 | 96.7 to 97.1% | 1.5 to 1.6% | 144 | 4 |
| Viewers of its cameras from abroad | 3,600 | 97.3% | 1.33% | 10 | 0 |
| Everybody else | 26,400 | 99.9 to 100% | 0.00% | 0 | 1 |

The stricter reading adds 388. `safe_restart` broke once: a WebSocket restarted on the top layer, on a link of 3.55 Mbps.

## What it shows

- **The score is that of `world-small`,** about 93%, and no frame was late, undecodable or doubled. So size alone breaks nothing here.
- **A large crowd on one camera is the exception.** Twenty times `world-small`'s allowance is 360 late failovers, and the crowd alone had 876. The report's first examples are all from the loss of the region. We have not traced the crowd's.
- **The simulator did not foresee [the collapse on real machines](../speed/where-the-time-goes.md).** That came from work which grows with the number of relays, and this scenario has 36 relays whose CPU is free.

The run is from before relays planned where a lost region's viewers go, and has not been repeated since.
