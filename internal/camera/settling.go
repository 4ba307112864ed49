package camera

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
)

// settling gathers a source's first pictures, which come in a rush and are old, until they show its frame rate.
type settling struct {
	first []picture // without their pixels
	steps []time.Duration
}

// add takes the next picture, and reports whether there are enough.
func (s *settling) add(p picture) (settled bool, err error) {
	const leastTime = 500 * time.Millisecond
	if len(s.first) == mostSettling {
		return false, source.ErrStandsStill
	}
	if n := len(s.first); n > 0 && p.stamp > s.first[n-1].stamp {
		s.steps = append(s.steps, p.stamp-s.first[n-1].stamp)
	}
	p.pixels, p.unit.Data = nil, nil
	s.first = append(s.first, p)
	return len(s.steps) >= leastSteps && (p.arrived.Sub(s.first[0].arrived) >= leastTime || len(s.first) == mostSettling), nil
}

func (s *settling) rate() float64 { return 1 / usualStep(s.steps).Seconds() }

// settleUnlessResumed spends no pictures on the rate of a source that has only stalled, if somebody can use them.
func (d *decoder) settleUnlessResumed(dates *dater) (first []picture, rate float64, err error) {
	if !d.source.Stalled() || dates.interval == 0 {
		return d.settle(dates.uneven)
	}
	p, err := d.next()
	return []picture{p}, 1 / dates.interval.Seconds(), err
}
