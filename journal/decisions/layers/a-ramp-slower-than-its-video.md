# Very heavy top layers

Two faults, found on real processes on an unlimited link, and then reproduced and traced in `sim`.

## A ramp that was slower than its video

Twelve viewers at one address froze for up to 0.6 s as they climbed to 25 Mbps.

**A wrong guess:** that the feed was slowing down for too much in flight. It was sending in a probe cluster of 2 Mbps.
The crowd's next ramp had been planned from the old layer's rate, and a cluster paces the video too. Now the padding waits until the ramp has passed the new layer (`ramp/sweep.go`).

| Eight seeds of 40 s | Before | After |
|---|--:|--:|
| Seeds with a freeze | 8 | 0 |
| Time with no picture; the worst seed | 0.57%; 1.37% | 0 |
| Changes of layer a minute | 3.8 | 2.0 |

That is done only for a climb of over 10 Mbps. With `video > 2*s.Video` as the condition, these runs had no freeze either, but 32 of 155 scenarios changed, with a change to one reason that was tried beside it. Their pinned seeds were not checked, so that form is left out.

## Keyframes that no relay carries

With keyframes of 6 MB on top, three viewers stayed on the base layer. The layer's other frames were sent, so it seemed live, and they waited for a keyframe that never came.
Two wrong answers lay beside that. They were told that they had the camera's best picture. And after any frame that was refused for its size, those built on it were delivered.

Now such a layer stops until a keyframe fits, and the three have the middle layer: 1,201 kbps for 374, on four seeds. A viewer that waits for the top layer's keyframe is told that it is starting.
With keyframes of 4.5 MB they reached the top layer, before and after.
