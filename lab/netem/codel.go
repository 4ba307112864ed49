package netem

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// RFC 8289 §4.2 and §4.3.
const (
	codelInterval = 100 * time.Millisecond
	codelTarget   = 5 * time.Millisecond
)

// codel is the drop law of RFC 8289 for one queue.
type codel struct {
	firstAbove       units.Instant // when a wait above the target will have lasted an interval
	dropNext         units.Instant
	count, lastCount int
	dropping         bool
}

// drops judges a packet that reaches the head after waiting for sojourn, and
// leaves backlog behind it.
func (c *codel) drops(now units.Instant, sojourn time.Duration, backlog units.Bytes) bool {
	if sojourn < codelTarget || backlog <= MTU {
		c.firstAbove, c.dropping = 0, false
		return false
	}
	if c.firstAbove == 0 {
		c.firstAbove = now.Add(codelInterval)
	}
	switch {
	case now < c.firstAbove, c.dropping && now < c.dropNext:
		return false
	case c.dropping:
		c.count++
	default:
		// A queue that was under control a moment ago resumes at that drop rate.
		recent := c.count - c.lastCount
		if c.count = 1; recent > 1 && now.Sub(c.dropNext) < 16*codelInterval {
			c.count = recent
		}
		c.dropping, c.lastCount, c.dropNext = true, c.count, now
	}
	c.dropNext = c.dropNext.Add(time.Duration(float64(codelInterval) / math.Sqrt(float64(c.count))))
	return true
}

// scheduler is FQ-CoDel (RFC 8290), without hash collisions. Plain CoDel is the
// case of one flow.
type scheduler struct {
	limit, backlog units.Bytes
	fair           bool
	flows          map[flowKey]*flow
	fresh, old     ring[*flow] // the RFC's new and old lists
	drop           func(Packet, units.Instant, Verdict)
}

type flowKey struct {
	id    uint32
	cross bool
}

type flow struct {
	codel
	packets         ring[waiting]
	backlog, credit units.Bytes
	listed          bool
}

type waiting struct {
	Packet
	since units.Instant
}

func newScheduler(limit units.Bytes, fair bool, drop func(Packet, units.Instant, Verdict)) *scheduler {
	return &scheduler{limit: limit, fair: fair, flows: map[flowKey]*flow{}, drop: drop}
}

func (s *scheduler) enqueue(now units.Instant, p Packet) Verdict {
	var key flowKey
	if s.fair {
		key = flowKey{p.Flow, p.source != nil}
	}
	for s.backlog+p.Size > s.limit {
		if !s.fair || s.backlog == 0 {
			return Overflowed
		}
		s.drop(s.take(s.fattest()).Packet, now, Overflowed)
	}
	f := s.flows[key]
	if f == nil {
		f = new(flow)
		s.flows[key] = f
	}
	f.packets.push(waiting{p, now})
	f.backlog += p.Size
	s.backlog += p.Size
	if !f.listed {
		f.listed, f.credit = true, MTU
		s.fresh.push(f)
	}
	return Held
}

func (s *scheduler) dequeue(now units.Instant) (Packet, bool) {
	for s.backlog > 0 {
		list := &s.fresh
		if list.size == 0 {
			list = &s.old
		}
		switch f := *list.peek(); {
		case f.credit <= 0:
			f.credit += MTU
			s.old.push(list.pop())
		case f.backlog > 0:
			w := s.take(f)
			if !f.drops(now, now.Sub(w.since), s.backlog) {
				f.credit -= w.Size
				return w.Packet, true
			}
			s.drop(w.Packet, now, Shed)
		case list == &s.fresh:
			s.old.push(list.pop()) // or a flow could stay new for ever, and starve the rest
		default:
			f.listed, f.firstAbove, f.dropping = false, 0, false
			list.pop()
		}
	}
	return Packet{}, false
}

func (s *scheduler) take(f *flow) waiting {
	w := f.packets.pop()
	f.backlog -= w.Size
	s.backlog -= w.Size
	return w
}

func (s *scheduler) fattest() (fattest *flow) {
	for _, list := range [...]*ring[*flow]{&s.fresh, &s.old} {
		for range list.size {
			f := list.pop()
			list.push(f)
			if fattest == nil || f.backlog > fattest.backlog {
				fattest = f
			}
		}
	}
	return fattest
}
