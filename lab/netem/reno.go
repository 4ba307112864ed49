package netem

import "time"

// reno is RFC 5681: one more packet each round trip, and half as many after a loss.
type reno struct{ cwnd, threshold float64 }

func newReno() *reno { return &reno{cwnd: initialWindow, threshold: largestWindow} }

func (r *reno) window() float64     { return r.cwnd }
func (r *reno) pace() time.Duration { return 0 }

func (r *reno) acked(a ackSample) {
	switch {
	case a.recovery == recoveryBegins:
		r.threshold = max(r.cwnd/2, 2)
		r.cwnd = r.threshold
	case a.recovery == recovering:
	case r.cwnd < r.threshold:
		r.cwnd++
	default:
		r.cwnd = min(r.cwnd+1/r.cwnd, largestWindow)
	}
}

func (r *reno) timedOut() { r.cwnd, r.threshold = 1, max(r.cwnd/2, 2) }
