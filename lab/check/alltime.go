package check

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// warmUp is how long after a viewer's first request AllTime begins.
const warmUp = 10 * time.Second

// AllTime is what viewers saw, with nothing excused: from 10 s after each one's
// first request to its end, across hops, whether or not video was feasible.
type AllTime struct {
	NoPicture   float64 `json:"no_picture"` // the share in gaps over 200 ms
	Kbps        float64 `json:"kbps"`       // of payload delivered
	TopLayer    float64 `json:"top_layer"`  // the share on the camera's highest layer
	NeverServed int     `json:"never_served"`
	// Seconds is the time that the shares are of, summed over the viewers.
	Seconds float64 `json:"viewer_seconds"`
}

// allTimeSums is AllTime in the form that adds up.
type allTimeSums struct {
	Whole, NoPicture, TopLayer time.Duration
	Payload                    units.Bytes
	NeverServed                int
}

func (v *viewer) allTime() (s allTimeSums) {
	if len(v.watches) == 0 {
		return s
	}
	shown, end := v.watches[0].From, v.watches[len(v.watches)-1].To
	start, onTop := shown+warmUp, false
	inside := func(from, to time.Duration) time.Duration { return max(0, min(to, end)-max(from, start)) }
	pass := func(until time.Duration, frozen bool) {
		if frozen {
			s.NoPicture += inside(shown, until)
		} else if onTop {
			s.TopLayer += inside(shown, until)
		}
		shown = until
	}
	for _, r := range v.runs {
		pass(r.first.delivered, r.first.delivered-shown > freezeLimit)
		onTop = r.layer == len(v.watches[r.watch].camera.ladder)-1
		pass(r.last.delivered, false)
	}
	pass(end, end-shown > freezeLimit)
	if s.Whole, s.Payload = inside(start, end), v.warmPayload; len(v.runs) == 0 {
		s.NeverServed = 1
	}
	return s
}

func (s *allTimeSums) add(other allTimeSums) {
	s.Whole += other.Whole
	s.NoPicture += other.NoPicture
	s.TopLayer += other.TopLayer
	s.Payload += other.Payload
	s.NeverServed += other.NeverServed
}

func (s allTimeSums) figures() AllTime {
	seconds := s.Whole.Seconds()
	return AllTime{
		NoPicture: ratio(s.NoPicture.Seconds(), seconds), Kbps: ratio(float64(s.Payload)*8/1000, seconds),
		TopLayer: ratio(s.TopLayer.Seconds(), seconds), NeverServed: s.NeverServed, Seconds: seconds,
	}
}
