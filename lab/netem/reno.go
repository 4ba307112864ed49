package netem

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	leastRoundTrip = 20 * time.Millisecond
	initialWindow  = 10      // packets; RFC 6928
	largestWindow  = 1 << 14 // packets; a receiver's limit
	leastTimeout   = 200 * time.Millisecond
	longestTimeout = time.Minute
)

// reno is a greedy TCP sender (RFC 5681) with selective acknowledgements. Only
// its load matters, so a retransmission is simply the next packet.
type reno struct {
	roundTrip time.Duration // with an empty queue
	until     units.Instant
	loss      gilbert
	outages   outages

	window, threshold float64
	sent, settled     uint64 // packets; the difference is in flight
	recovered         uint64 // losses before this packet have had their halving
	acks              ring[ack]
	clock             units.Instant // of the last event
	timeout           time.Duration
}

type ack struct {
	at  units.Instant
	seq uint64
}

func newReno(spec *Spec, loss gilbert, start, from, until units.Instant) *reno {
	return &reno{
		roundTrip: max(spec.RoundTrip(), leastRoundTrip), until: until, loss: loss, outages: newOutages(spec, start),
		window: initialWindow, threshold: largestWindow, clock: from, timeout: time.Second,
	}
}

func (r *reno) open() bool { return float64(r.sent-r.settled)+1 <= r.window }

func (r *reno) next() units.Instant {
	at := r.clock
	switch {
	case r.open():
	case r.acks.size > 0:
		at = r.acks.peek().at
	default:
		at = at.Add(r.timeout)
	}
	if at >= r.until {
		return units.Never
	}
	return at
}

func (r *reno) emit(now units.Instant) (uint64, bool) {
	r.clock = now
	switch {
	case r.open():
	case r.acks.size > 0:
		r.acknowledge(r.acks.pop().seq)
	default:
		r.window, r.threshold = 1, max(r.window/2, 2)
		r.settled, r.recovered = r.sent, r.sent
		r.timeout = min(2*r.timeout, longestTimeout)
	}
	if !r.open() {
		return 0, false
	}
	r.sent++
	return r.sent - 1, true
}

func (r *reno) acknowledge(seq uint64) {
	switch {
	case seq < r.settled: // given up at a timeout
		return
	case seq > r.settled && seq > r.recovered:
		r.threshold = max(r.window/2, 2)
		r.window, r.recovered = r.threshold, r.sent
	case seq < r.recovered:
	case r.window < r.threshold:
		r.window++
	default:
		r.window = min(r.window+1/r.window, largestWindow)
	}
	r.settled, r.timeout = seq+1, r.roundTrip+leastTimeout
}

func (r *reno) departed(at units.Instant, seq uint64) {
	if !r.outages.cover(at) && !r.loss.loses() {
		r.acks.push(ack{at.Add(r.roundTrip), seq})
	}
}
