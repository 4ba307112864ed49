// Package bwe is the send-side bandwidth estimator, and chooses a simulcast layer by it.
//
// There is one Estimator, for a viewer's link or a camera's. It turns transport-wide congestion
// feedback into a target rate. Policy adds the selector and the pacing rate, for one viewer.
//
//	feedback → path.Gauge → gcc.Detector → rate controller → target rate → selector → layer
//	               └─→ capacity estimate ──────┘                 ↑            ↑
//	                    ↑            ↑                      fair share     ceilings
//	              probe clusters   frames
//
// A layer is chosen in five steps, after each report.
//
//  1. Measure (package path). Send and arrival times give the queueing delay, the round trip, jitter and loss.
//     They also show elastic cross traffic, such as a download, whose queue is no fault of the layer's.
//  2. Detect overuse (package gcc). This is the delay-gradient detector of Google Congestion Control.
//     Overuse or heavy loss cuts the target to 85% of the delivery rate (rate.go).
//  3. Estimate the capacity (package capacity). GCC's additive increase is not used, since the next layer is
//     three or four times as large, and trying it costs a keyframe. The target is 85% of a lower bound on the capacity.
//  4. Share (packages share and ramp). Viewers behind one bottleneck are each held to their max-min fair share.
//  5. Select (package selector). The layer is the highest that fits the target, and whose keyframe can cross the link
//     before the deadline. Hysteresis and an exponential backoff after each failure keep it from flapping.
//     Ceilings cap it for other reasons, such as the viewer's wish or the relay's CPU.
//
// Step 3 has two sources, and Estimator.Target picks one by measurement.
//
//   - On a steady link, probe clusters of padding (package probe) find the bounds. They are sent only while a layer's
//     threshold lies between the two. They are exact to a few percent, and find a token bucket, but take seconds.
//   - On a link whose rate keeps changing, as a cellular one's does, a probe's answer would be out of date. There each
//     frame is a packet train, whose dispersion gives the rate (capacity.Frames), less a margin from its recent variation.
//     A growing queue then lowers the target gradually (varying.go), and a failed layer needs more headroom in place of a backoff.
//
// Neither source can replace the other: see journal/decisions/layers/links-that-fade.md.
// Package upload runs the same Estimator and selector on a camera's uplink, where a layer needs room for those below it too.
package bwe
