package netem

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// work is a place on a link's service curve: the bytes that it could have sent
// since the start, had it never been idle. Measured in work, a queue behaves
// alike under a constant rate, steps and a trace, and a packet's departure is
// known as soon as its place is.
type work float64

// unlimited stands in for no limit on a lane that has one at other times.
const unlimited = 100 * units.Gbps

// service converts between time and work.
type service struct {
	stretches []stretch
	current   int // where the last lookup by time ended; time seldom runs back
}

// stretch is a time of one capacity, which lasts until the next stretch.
type stretch struct {
	from    units.Instant
	done    work    // by from
	perNano float64 // bytes
	trace   *Trace
	origin  units.Instant // of the trace's first loop
}

func newService(lane *Lane, start units.Instant) service {
	perNano := func(r units.Bitrate) float64 { return float64(cmp.Or(r, unlimited)) / 8 / float64(time.Second) }
	last := stretch{from: start, perNano: perNano(lane.Capacity), trace: lane.Trace, origin: start.Add(-lane.TraceOffset)}
	s := service{stretches: []stretch{last}}
	byTime := func(a, b Step) int { return cmp.Compare(a.At, b.At) }
	for _, step := range slices.SortedStableFunc(slices.Values(lane.Steps), byTime) {
		from := start.Add(step.At)
		last = stretch{from: from, done: last.by(from), perNano: perNano(step.Capacity)}
		s.stretches = append(s.stretches, last)
	}
	return s
}

// by returns the work that could be done before t.
func (s *service) by(t units.Instant) work {
	for s.current+1 < len(s.stretches) && s.stretches[s.current+1].from <= t {
		s.current++
	}
	for s.current > 0 && s.stretches[s.current].from > t {
		s.current--
	}
	return s.stretches[s.current].by(t)
}

// reaches returns when w is done. It must not be less than by's last answer.
func (s *service) reaches(w work) units.Instant {
	i := s.current
	for i+1 < len(s.stretches) && s.stretches[i+1].done < w {
		i++
	}
	in := &s.stretches[i]
	if in.trace != nil {
		return in.origin.Add(in.trace.Chance(int64(math.Ceil(float64(w)/float64(MTU))) - 1))
	}
	return in.from + units.Instant(float64(w-in.done)/in.perNano)
}

func (s *stretch) by(t units.Instant) work {
	if s.trace != nil {
		return work(s.trace.CountBefore(t.Sub(s.origin)) * int64(MTU))
	}
	return s.done + work(float64(t-s.from)*s.perNano)
}
