package tcp

import "time"

const (
	initialWindow = 10 // RFC 6928
	// largestWindow stands for the receiver's, and bounds what either end holds.
	largestWindow = 2048
)

// window is Reno's congestion window (RFC 5681), in segments.
type window struct {
	size, threshold int
	credit          int // acknowledged segments toward the next one's growth

	// A window that is not used neither grows nor lasts.
	used, usedBefore int           // the most in flight in this round trip, and in the last
	round            time.Duration // when this one began
	filled           time.Duration // when it was last in full use, or cut for want of that
	mostSince        int           // in flight, since then

	// What proportional rate reduction counts, and what an undo restores.
	sizeBefore, thresholdBefore int
	delivered, sent             int
}

func newWindow(now time.Duration) window {
	return window{size: initialWindow, threshold: largestWindow, filled: now}
}

// inUse is Linux's tcp_is_cwnd_limited.
func (w *window) inUse() bool {
	used := max(w.used, w.usedBefore)
	return used >= w.size || w.size < w.threshold && w.size < 2*used
}

// transmitted notes a segment, with which so many are in flight.
func (w *window) transmitted(now time.Duration, inFlight int, rtt, timeout time.Duration) {
	if now-w.round > rtt {
		w.round, w.usedBefore, w.used = now, w.used, 0
	}
	w.used, w.mostSince = max(w.used, inFlight), max(w.mostSince, inFlight)
	w.sent++
	if !w.inUse() && now-w.filled < timeout {
		return
	}
	if needed := max(w.mostSince, initialWindow); !w.inUse() && needed < w.size {
		w.threshold, w.size = max(w.threshold, w.size*3/4), (w.size+needed)/2
	}
	w.filled, w.mostSince = now, 0
}

func (w *window) grow(acked int) {
	if !w.inUse() {
		return
	}
	if slow := min(acked, w.threshold-w.size); slow > 0 {
		w.size, acked = w.size+slow, acked-slow
	}
	if w.credit += acked; w.credit >= w.size {
		w.credit, w.size = w.credit-w.size, min(w.size+1, largestWindow)
	}
}

// halve begins a recovery.
func (w *window) halve() {
	w.sizeBefore, w.thresholdBefore = w.size, w.threshold
	w.threshold, w.credit, w.delivered, w.sent = max(w.size/2, 2), 0, 0, 0
}

// reduce brings the window down to its threshold in step with what arrives.
func (w *window) reduce(acked, inFlight int) {
	w.delivered += acked
	allowed := min(w.threshold-inFlight, max(w.delivered-w.sent, acked))
	if inFlight > w.threshold {
		allowed = (w.threshold*w.delivered+w.sizeBefore-1)/w.sizeBefore - w.sent
	}
	if w.sent == 0 {
		allowed = max(allowed, 1) // the fast retransmission
	}
	w.size = max(inFlight+max(allowed, 0), 1)
}

// undo takes back a recovery that began with no loss.
func (w *window) undo() {
	w.size, w.threshold = max(w.size, w.sizeBefore), max(w.threshold, w.thresholdBefore)
}
