package age

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// connection is a stretch of a flight whose timestamps start anew.
type connection struct{ from, until time.Duration }

// hiddenDelay is a source that sends just what some healthy one would, at the same instants.
type hiddenDelay struct {
	delay       func() []curve
	connections []connection
	silent      curve
	// wall is the clock in its reports, if it sends any though nobody vouches for that.
	wall func(taken, arrived time.Duration) time.Duration
}

// film returns the most by which a picture that was shown passed for younger than it was, and the share that was shown.
// With a clock that is vouched for, ages are from capture. Without, they are from arrival.
func (h hiddenDelay) film(vouched, late bool) (tooYoung time.Duration, share float64) {
	m := Meter{Synchronised: vouched, Reporting: vouched || h.wall != nil}
	if vouched {
		h.wall = func(taken, _ time.Duration) time.Duration { return taken }
	}
	var delay []curve
	if late {
		delay = h.delay()
	}
	var arrived time.Duration
	var shown, all float64
	for _, c := range h.connections {
		m.Reconnect()
		for at := c.from; at < c.until; at += frame {
			if h.silent != nil && h.silent(at) != 0 {
				continue
			}
			due := at
			for _, part := range delay {
				due += part(at)
			}
			arrived, all = max(arrived, due), all+1
			from := arrived
			if vouched {
				from = at
			}
			if dated, ok := m.Date(epoch.Add(arrived), at-c.from, media.SourceDelay{}); ok && epoch.Add(arrived).Sub(dated) < media.Deadline {
				tooYoung, shown = max(tooYoung, dated.Sub(epoch.Add(from))), shown+1
			}
			if h.wall != nil && m.Steady() && at%(5*second) == 0 {
				m.Compare(epoch.Add(h.wall(at, arrived)))
				m.Report(epoch.Add(from))
			}
		}
	}
	return tooYoung, shown / all
}

func TestNoAgeIsStatedThatWasNotProved(t *testing.T) {
	just := func(delay curve) func() []curve { return func() []curve { return []curve{delay} } }
	slowBy := func(slow time.Duration) func(_, _ time.Duration) time.Duration {
		return func(taken, _ time.Duration) time.Duration { return taken - slow }
	}
	anHour, apart := []connection{{0, hour}}, []connection{{0, minute}, {85 * second, 145 * second}}
	cases := map[string][]hiddenDelay{
		"there from the first picture":    {{delay: just(step(0, 2*second)), connections: anHour}},
		"growing as quartz drifts":        {{delay: just(ramp(2*minute, 150, 0, hour)), connections: anHour}},
		"growing from the start as 29.97": {{delay: just(ramp(0, 1000, 0, hour)), connections: anHour}},
		"draining as a fast clock gains":  {{delay: just(ramp(0, -2000, 2*second, 0)), connections: anHour}},
		"draining within the jitter": {{
			delay: func() []curve { return []curve{ramp(0, -4000, 2*second, 0), jitter(30 * ms)} }, connections: anHour,
		}},
		"that ends an RTMP connection":      {{delay: just(step(30*second, 4*second)), connections: []connection{{0, 30 * second}, {30 * second, minute}}}},
		"formed in a gap, by a wrong clock": {{delay: just(step(minute, 4*second)), connections: apart, wall: slowBy(hour)}},
		"formed in a gap, and short":        {{delay: just(step(minute, second)), connections: apart, wall: slowBy(0)}},
		"upstream of a server": {{
			delay: just(step(30*second, 4*second)), connections: apart, wall: func(_, arrived time.Duration) time.Duration { return arrived },
		}},
	}
	for seed := range uint64(100) {
		const rule = "behind a queue that wanders"
		cases[rule] = append(cases[rule], hiddenDelay{
			delay: func() []curve { return []curve{wander(seed, 100*ms), step(5*minute, 200*ms)} }, connections: anHour, silent: sparse,
		})
	}
	for rule, sources := range cases {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			for basis, limit := range map[string]time.Duration{"capture": backlog.Noise, "arrival": 0} {
				for seed, s := range sources {
					if tooYoung, _ := s.film(basis == "capture", true); tooYoung > limit {
						t.Errorf("seed %d: an age from %s was understated by %v", seed, basis, tooYoung)
					}
				}
				if tooYoung, share := sources[0].film(basis == "capture", false); tooYoung > 0 || share < 0.8 { // each connection waits for a report
					t.Errorf("from %s, %.0f%% of its healthy twin was shown, understated by %v", basis, 100*share, tooYoung)
				}
			}
		})
	}
}
