# A short queue's first loss, and private links that dip together

Two pinned WebSocket tests were red on most draws of luck. All figures are simulated runs that break a promise.

## Behind a queue of a few packets

**The problem.** `websocket-on-a-short-queue` broke on 20 fresh seeds of 200. [The even pace](a-websocket-behind-a-short-queue.md) works, but began only after 7 s on a low layer, or 1,800 clean packets. Until then bursts halved the window.

**The fix.** A queue drops a packet only while it holds the one before, and the reports show that. So the first such loss starts the even pace, and losses that go on end it. `path/cramped.go` replaces two classifiers in the feed.

| Tried | Broken | Cost |
|---|--:|---|
| The even pace, the wait for the kernel or the patient probes, each alone | 33 of 33 | |
| All three, from any first loss | 0 of 100 | The lossy viewers of `only-tcp-faults`: 33 of 33, from 13 |
| One chance loss ends it | 0 of 200 | With 0.03% loss a good picture 60% of the time, from 94% |
| Only frequent losses end it | 0 of 500 | A raised policer: 10 of 88, from 3 |
| **And three segments lost together start it** | 0 of 500 | The time to the target at 0.5% loss: 56 s at p99, from 30 |

Losses that no delay had shown were first counted toward those three. On 72 runs with chance loss that started the even pace 144 times. They are now forgotten, which makes it 31.

## At a fall in capacity

`websocket-at-a-fall` broke on 45 seeds of 500, and on 21 with the new classifier. CoDel answers a standing queue by dropping TCP's repairs too, until the connection is reset.

| The queue that the feed may add to a fallen link | Broken |
|---|--:|
| 120 ms, as before | 21 of 500 |
| 50 ms | 11 of 800 |
| **30 ms** | 3 of 500 |
| None, and no loss to a queue counted as a dip | 30 of 800 |

It is rarer, and not gone. In the two that were traced last, the connection was reset, and a lone relay has no standby.

## Links that dip together

`websockets-that-dip-together` kept a viewer low on 37 seeds of 200. Like links pass for a crowd, and still do. TCP's repairs then passed for a link that batches, the noise hid the next drop, and ramps read 2 Mbps as anything from 1 to 11. A climb needed two readings that were alike.

| Each by itself | Broken, of 100 |
|---|--:|
| Before | 28 |
| End a ramp at any drop | 6 |
| **Climb by two readings that each have room** | 3 |
| **Go by TCP's own count of repairs** | 0, and 2 of 300 more |
| Newcomers wait for a second match (its cost was not measured) | 0 |

The two in bold, with a rule that losses beyond chance are no dip of the window, held on 600 seeds. Ten WebSockets that really share a queue have a good picture 82.7% of the time, from 86.2%.

## Chance loss: `only-tcp-faults`

With the classifier it broke on 38 seeds of 96, from 26, and we blamed false alarms. That guess was not borne out. Its lossy viewers, on 72 draws of its own seed, break on 32 with the classifier and on 35 with no even pace at all.

**One cause was found.** A chance loss in the middle of a probe looked like a token bucket of 40 to 50 kB that had run out. That came off every later proof, went with the viewer to the next relay, and kept it low for 15 s. Such a probe now teaches no bucket.
The rest are [Reno's dips](../../decisions/tcp/tcp-window.md). Four viewers on that link for 200 s, 16 seeds:

| | Good picture | Frozen |
|---|--:|--:|
| Before | 97.1% | 0.36% |
| **No false bucket**, with [the changes to the bounds](../../decisions/layers/rough-readings.md) | 98.3% | 0.29% |
| And no probe while the stream is behind | 93.3% | 0.29% |
| And four times the pace | 97.9% | 0.35% |
| And no probe of the layer's own edge | 98.1% | 0.35% |
| And asking for a keyframe with 25 ms left, not 60 | 98.0% | 0.40% |

The scenario itself did not gain: 39 draws of 72 break. One keyframe that is given up is over 1% of its steady time. It needs a second connection.

## With all changes, on seeds 7001-7500

`websocket-on-a-short-queue` breaks on none. `websockets-that-dip-together` keeps nobody low, but is dark for over 2 s after the fall on 4. `websocket-at-a-fall` breaks on 6.
