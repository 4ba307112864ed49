# A camera that returns after a long absence, without NATS

**How it showed.** In a cluster of seven with NATS down, a lone camera was cut off for 70 s. Its viewers had a picture 5.8 s after its return, where 2 s are promised.
That was one story of 28, with clusters of two to eight. With NATS, or after 20 s away, none took over 1.1 s.

**Cause.** A relay looks for a missing camera ever less often, at last every 5 s, and each time asks only one relay beyond the first four of the camera's order.
The inquiries about rivals play no part: it is the same without those that a return starts.

**Open.** `TestACameraThatWasLongAwayIsFoundInTimeWithoutTheBus` is expected to fail. Its 300 seeds pass with a `slowestSweep` of 400 ms, or a `sweepWidth` of 8.
Neither was taken: both add dials for every missing camera, the second only moves the limit, and neither has been run against the pinned scenarios.
