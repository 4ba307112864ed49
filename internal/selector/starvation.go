package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// starveAfter is how long the base layer must go on failing before it is
	// given up. A radio link is often that slow for a moment.
	starveAfter = 3 * time.Second
	// A starved link is tried with a train of sip, and then left for rest.
	sip, rest = 100 * time.Millisecond, 150 * time.Millisecond
)

// starvation stops all video while the link cannot carry even the base layer.
// Sending on would only keep a queue full, and ask for keyframes that everyone
// else on that layer pays for and this viewer never sees.
type starvation struct {
	on           bool
	since, until units.Instant // the link has been falling short
	aside        units.Instant // the link is not even tried before this
	train        probe.Train
}

// fellShort records that the brake found the base layer failing, by far or not.
func (s *starvation) fellShort(now units.Instant, byFar bool) {
	if !byFar || now.Sub(s.until) > starveAfter {
		s.since = now
	}
	s.until = now
	s.on = now.Sub(s.since) >= starveAfter
}

// stepAside stops the video for a while.
func (s *starvation) stepAside(until units.Instant) { *s = starvation{on: true, aside: until} }

func (s *starvation) take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if s.on && s.train.ID != 0 {
		s.train.Take(now, samples, g)
	}
}

// advance tries the link again and again, until it carries base. Any doubt goes
// to the picture: the brake will say so if that was wrong.
func (s *starvation) advance(now units.Instant, base units.Bitrate, g *path.Gauge, ids *probe.IDs) {
	if now < s.aside {
		return
	}
	if s.train.ID != 0 {
		if !s.train.Done(now) {
			return
		}
		if r := s.train.Reading(g); r.Length > sip/2 && r.Delivered() >= base.Times(0.85) {
			*s = starvation{}
			return
		}
	}
	if now.Sub(s.train.Until) >= rest {
		s.train = probe.NewTrain(now, ids.Next(), base.Times(1.1), sip, sip)
	}
}
