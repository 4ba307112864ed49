package decode

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
)

// Settling gathers a source's first pictures, which come in a rush and are old, until they show its frame rate.
type Settling struct {
	First []Picture // without their pixels
	Steps []time.Duration
}

// Add takes the next picture, and reports whether there are enough.
func (s *Settling) Add(p Picture) (settled bool, err error) {
	const leastTime = 500 * time.Millisecond
	if len(s.First) == MostSettling {
		return false, source.ErrStandsStill
	}
	if n := len(s.First); n > 0 && p.Stamp > s.First[n-1].Stamp {
		s.Steps = append(s.Steps, p.Stamp-s.First[n-1].Stamp)
	}
	p.Pixels, p.Unit.Data = nil, nil
	s.First = append(s.First, p)
	span := p.Arrived.Sub(s.First[0].Arrived)
	if p.Unit.Format != nil { // its recording waits for this, and a decoder that started late may give all that has come at once
		span = max(span, p.Unit.Arrived.Sub(s.First[0].Unit.Arrived))
	}
	return len(s.Steps) >= LeastSteps && (span >= leastTime || len(s.First) == MostSettling), nil
}

// Rate returns the pictures a second, once there are enough.
func (s *Settling) Rate() float64 { return 1 / UsualStep(s.Steps).Seconds() }
