package netem

import "time"

// reno is RFC 5681: one more packet each round trip, and half as many after a loss.
type reno struct{ window, threshold float64 }

func newReno() *reno { return &reno{window: initialWindow, threshold: largestWindow} }

func (r *reno) limits() (float64, time.Duration) { return r.window, 0 }

func (r *reno) acked(a ackSample) {
	switch {
	case a.recovery == recoveryBegins:
		r.threshold = max(r.window/2, 2)
		r.window = r.threshold
	case a.recovery == recovering:
	case r.window < r.threshold:
		r.window++
	default:
		r.window = min(r.window+1/r.window, largestWindow)
	}
}

func (r *reno) timedOut() { r.window, r.threshold = 1, max(r.window/2, 2) }
