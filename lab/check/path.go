package check

import (
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// calmJitter is the most jitter under which a layer is required at 85%.
	calmJitter = 5 * time.Millisecond
	// mildLoss is the most random loss that leaves a link steady.
	mildLoss = 0.02
)

// path is the links between a client and the relays.
type path []*link

// pathState is what a path offers at one time.
type pathState struct {
	capacity    units.Bitrate // C; zero in an outage
	private     units.Bitrate // C, were the shared queues not there
	least, most units.Bitrate // C with all on/off traffic on, and off
	burst       units.Bitrate // how fast one frame can cross, with the neighbours quiet
	bucket      units.Bytes   // how much of it that slowest link lets through at once
	peak        units.Bitrate // how fast it can cross the other links
	delay       time.Duration // propagation and others' queueing
	loss        float64       // the share of packets lost at random
	down        bool
	noisy       bool // a layer is required only at 80%
	impaired    bool // loss or cross traffic: some freezing is allowed
	harsh       bool // a trace or heavy loss: freezing is only reported
	contested   bool // cross traffic or a trace: a freeze needs no lost packet
	greedy      bool
}

// private returns the least that a link of the client's own gives it.
func (p path) private(t time.Duration) units.Bitrate {
	least := Unlimited
	for _, l := range p {
		if !l.queue {
			least = min(least, l.states.At(t).alone())
		}
	}
	return least
}

func (p path) at(t time.Duration) pathState {
	s := pathState{capacity: Unlimited, private: p.private(t), least: Unlimited, most: Unlimited, burst: Unlimited, peak: Unlimited}
	survive, jitter := 1.0, 0.0
	for _, l := range p {
		state := l.states.At(t)
		rate := state.alone()
		s.peak = min(s.peak, max(s.burst, rate))
		if rate < s.burst {
			s.burst, s.bucket = rate, l.bucket(state)
		}
		if l.queue {
			rate = min(state.rate, l.shares.At(t).rate)
		}
		s.capacity = min(s.capacity, rate)
		part := float64(rate) / float64(max(state.rate, 1))
		s.least, s.most = min(s.least, state.least.Times(part)), min(s.most, state.most.Times(part))
		s.delay += state.delay + state.queueing
		s.down = s.down || l.down.has(t)
		s.noisy = s.noisy || l.Spec.Batch > 0
		s.impaired = s.impaired || state.cross || l.Spec.Loss.Rate > 0
		s.harsh = s.harsh || state.trace
		s.contested = s.contested || state.cross || state.trace
		s.greedy = s.greedy || state.greedy
		survive *= 1 - l.Spec.Loss.Rate
		jitter = math.Hypot(jitter, float64(l.Spec.Jitter))
	}
	const rounding = 1e-9
	s.loss = 1 - survive
	s.harsh = s.harsh || s.loss > mildLoss+rounding
	s.noisy = s.noisy || s.impaired || time.Duration(jitter) > calmJitter
	if s.down {
		s.capacity = 0
	}
	return s
}

// then returns the path followed by another.
func (p path) then(next path) path {
	switch {
	case len(p) == 0:
		return next
	case len(next) == 0:
		return p
	}
	return slices.Concat(p, next)
}

// reno returns what one TCP connection carries over the path.
func (p path) reno(t time.Duration) units.Bitrate {
	s := p.at(t)
	if s.loss == 0 {
		return Unlimited
	}
	roundTrip := s.delay // others' queueing included
	for _, l := range p {
		roundTrip += l.Spec.ReverseDelay()
	}
	return Reno(s.loss, roundTrip)
}

// Reno returns the mean rate of a Reno connection, by the equation of RFC 5348 §3.1
// with Linux's retransmission timeout.
func Reno(loss float64, roundTrip time.Duration) units.Bitrate {
	const segment, leastTimeout = 1448 * 8, 0.2 // bits, and seconds
	r := roundTrip.Seconds()
	perSegment := r*math.Sqrt(2*loss/3) + (r+leastTimeout)*3*math.Sqrt(3*loss/8)*loss*(1+32*loss*loss)
	return units.Bitrate(min(segment/perSegment, float64(Unlimited)))
}

// moments returns the times at which the path may change.
func (p path) moments() (moments []time.Duration) {
	for _, l := range p {
		moments = append(append(moments, l.states.moments()...), l.shares.moments()...)
		for _, s := range l.down {
			moments = append(moments, s.From, s.To)
		}
	}
	return moments
}

// churned reports whether a neighbour's join or leave changed a share at t.
func (p path) churned(t time.Duration) bool {
	for _, l := range p {
		if l.queue && l.shares.At(t).churn == t {
			return true
		}
	}
	return false
}

// crossing returns how long a frame's bytes take over the path, propagation aside.
func (s pathState) crossing(frame units.Bytes) time.Duration {
	if s.burst == 0 {
		return time.Hour
	}
	onWire := frame * 105 / 100 // the same headers as in W
	return max(s.burst.TimeFor(onWire-s.bucket), s.peak.TimeFor(onWire))
}
