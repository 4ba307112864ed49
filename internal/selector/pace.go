package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// longestKeyframe keeps the wait for one well short of a freeze.
	longestKeyframe = 95 * time.Millisecond
	// deepQueue is one that has room for a keyframe of the base layer.
	deepQueue = 150 * time.Millisecond
	// catchUp is how long after a hold-up at the relay a crowd is paced faster, to
	// clear the backlog and to leave less for the next hold-up to catch.
	catchUp = 2 * time.Second
)

// pace fills in how fast a layer is to be sent.
func (s *Selector) pace(now units.Instant, v *View, d *Decision) {
	rung := v.Ladder[d.Layer]
	d.Pace, d.Tight = s.link.pace(rung), s.link.saturated || s.link.brittle
	d.Shared = s.tcp || s.member.Crowded(now)
	d.Even = s.link.delicate(rung)
	if g := v.Gauge; d.Layer == media.Base && g.Noise > noisy && g.Tide.High > deepQueue && !s.link.strict {
		d.Pace, d.Tight = max(d.Pace, rung.Rate.Times(2.5)), false // a radio is as often faster than we think
	}
	if s.tcp {
		d.Pace, d.Tight = Wire(rung).Times(1.5), true // a queue that is nearly full drops bursts
	}
	if s.member.Crowded(now) || s.overfull() {
		// One keyframe goes to many behind the same queue, at the same moment.
		d.Pace, d.Tight = max(needs(rung, 1), rung.Keyframe.Over(longestKeyframe)), true
		if now.Sub(s.prober.quiet) < catchUp {
			d.Pace = d.Pace.Times(2)
		}
	}
}
