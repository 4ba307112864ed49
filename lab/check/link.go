package check

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	// Unlimited is the capacity of a link that has no limit.
	Unlimited = 1e6 * units.Gbps
	// traceOutage is the longest gap in a trace that is not an outage.
	traceOutage = 200 * time.Millisecond
	// codelTarget is the standing queue that CoDel allows (RFC 8289 §4.3).
	codelTarget = 5 * time.Millisecond
	// bbrAllowance is what Linux adds to the window of each BBR flow.
	bbrAllowance = 8 * netem.MTU
)

// link is one of the scenario's links, as it is over time.
type link struct {
	*scenario.Link
	states Steps[linkState]
	down   Times

	// The rest is for a link whose one queue is shared.
	queue    bool
	claims   []*claim
	viewers  []*viewer
	shares   Steps[share]
	watchers Steps[int]           // how many viewers are behind it
	payload  Steps[units.Bitrate] // what their layers add up to
	crowded  Times                // payload is over 85% of it
}

// linkState is what a link leaves for video at one time.
type linkState struct {
	rate        units.Bitrate // capacity less constant and mean on/off traffic
	least, most units.Bitrate // the same with all on/off traffic on, and off
	flows       int           // of greedy TCP
	delay       time.Duration // of propagation
	queueing    time.Duration // that other traffic causes
	cross       bool
	trace       bool
	greedy      bool // TCP is in the video's own FIFO
}

func newLink(of *scenario.Link, end time.Duration) *link {
	l := &link{Link: of}
	var moments []time.Duration
	for _, step := range of.Spec.Steps {
		moments = append(moments, step.At)
	}
	for _, r := range of.Spec.Routes {
		moments = append(moments, r.At)
	}
	for _, c := range of.Spec.Cross {
		moments = append(moments, c.From, c.Until)
	}
	for _, o := range of.Spec.Outages {
		l.down = append(l.down, Span{o.At, o.At + o.For})
	}
	for t := time.Duration(0); of.Spec.Trace != nil && t < end; t += time.Second {
		moments = append(moments, t)
	}
	for piece := range cut(Span{0, end}, moments) {
		state := stateOf(&of.Spec, piece.From)
		l.states.set(piece.From, state)
		l.queue = l.queue || of.Shared && state.rate < Unlimited
	}
	if of.Spec.Trace != nil {
		traced := l.states.where(func(s linkState) bool { return s.trace })
		l.down = append(l.down, traceGaps(&of.Spec.Lane, end).and(traced)...)
	}
	l.down = union(l.down)
	return l
}

func stateOf(spec *netem.Spec, t time.Duration) linkState {
	lane := &spec.Lane
	capacity, trace := capacityOf(lane, t)
	s := linkState{rate: capacity, least: capacity, most: capacity, trace: trace, delay: spec.DelayAt(t)}
	if capacity == Unlimited {
		return s
	}
	var burst time.Duration
	lossBased := false
	for _, c := range lane.Cross {
		if t < c.From || c.Until != 0 && t >= c.Until {
			continue
		}
		s.cross = true
		switch c.Kind {
		case netem.CBR:
			s.rate, s.least, s.most = s.rate-c.Rate, s.least-c.Rate, s.most-c.Rate
		case netem.OnOff:
			s.rate -= c.Rate.Times(float64(c.Burst) / float64(c.Burst+c.Idle))
			s.least -= c.Rate
			burst = max(burst, c.Burst)
		case netem.TCP:
			s.flows += c.Flows
			lossBased = lossBased || c.Flavour != netem.BBR
		}
	}
	s.greedy = s.flows > 0 && lane.Queue.Kind != netem.FQCoDel
	if full := fullQueue(lane, capacity); s.greedy && lossBased {
		s.queueing = full
	} else if capacity > 0 {
		piled := max(0, max(0, -s.least).In(burst)-lane.Bucket()) // by a mean burst
		if s.greedy {
			// BBR keeps two round trips' worth in flight, and so one in the queue.
			piled += capacity.In(spec.TCPRoundTrip()) + units.Bytes(s.flows)*bbrAllowance
		}
		s.queueing = min(full, capacity.TimeFor(piled))
	}
	s.rate, s.least, s.most = max(s.rate, 0), max(s.least, 0), max(s.most, 0)
	return s
}

// capacityOf returns a lane's whole capacity at t, and whether a trace gives it.
func capacityOf(lane *netem.Lane, t time.Duration) (capacity units.Bitrate, trace bool) {
	capacity, trace = lane.Capacity, lane.Trace != nil
	since := -forever
	for _, step := range lane.Steps {
		if step.At <= t && step.At >= since {
			capacity, trace, since = step.Capacity, false, step.At
		}
	}
	switch {
	case trace:
		second := lane.TraceOffset + t.Truncate(time.Second)
		chances := lane.Trace.CountBefore(second+time.Second) - lane.Trace.CountBefore(second)
		return (units.Bytes(chances) * netem.MTU).Over(time.Second), true
	case capacity == 0:
		return Unlimited, false
	}
	return capacity, false
}

// fullQueue returns how long video waits behind others who keep the queue full.
func fullQueue(lane *netem.Lane, capacity units.Bitrate) time.Duration {
	switch {
	case lane.Queue.Kind == netem.CoDel:
		return codelTarget
	case (lane.Queue.Kind == netem.DropTail || lane.Queue.Kind == netem.Shaper) && capacity > 0:
		return capacity.TimeFor(lane.QueueLimit())
	}
	return 0
}

func traceGaps(lane *netem.Lane, end time.Duration) (gaps Times) {
	chance := func(n int64) time.Duration { return lane.Trace.Chance(n) - lane.TraceOffset }
	n := max(0, lane.Trace.CountBefore(lane.TraceOffset)-1)
	for from := chance(n); from < end; n++ {
		to := chance(n + 1)
		gaps.addIf(to-from > traceOutage, Span{from, to})
		from = to
	}
	return gaps
}

// bucket returns how much of a frame a shaper lets through at once. With others
// in its queue, a sender cannot count on any tokens.
func (l *link) bucket(s linkState) units.Bytes {
	if l.queue || s.cross {
		return 0
	}
	return l.Spec.Bucket()
}

// alone returns what the link gives a flow that shares it only with cross traffic.
func (s linkState) alone() units.Bitrate { return s.rate / units.Bitrate(s.flows+1) }
