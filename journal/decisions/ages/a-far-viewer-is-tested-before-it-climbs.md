# A far viewer is tested before it climbs

**The problem.** With `--max-asymmetry`, `far-and-untested` kept a viewer low on 28 fresh seeds of 200.

**Two causes.** The viewer climbed during the first test of its return path, which jitter fails one time in ten, and the new layer had no time for another.
And a far viewer that suspected neighbours heard of its repeated ramp so late that it missed every second common ramp, which are the ones that could clear it.

| Tried | Broken |
|---|--:|
| Before | 20 of 100 |
| Repeat a test that failed narrowly | 12 of 100 |
| Withhold such a layer while a test is pending | 3 of 100 |
| That, and far viewers never suspect neighbours | 0 of 300 |
| **That, and repeat a ramp earlier by the reports' lag** | 0 of 600 |

The last keeps far crowds findable. It replaces a step down for the test, and its two timers of 8 s.

**The cost.** In `standing-queues`, where no test can pass, the picture is good 35.3% of the time, from 37.1% (11 seeds).

**With all changes, on seeds 7001-7500,** nobody is too low. One freeze of 306 ms breaks `right_layer`. Most joins from so far take over 2 s, which is the open `far-join`.
