package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// longestKeyframe keeps the wait for one well short of a freeze.
	longestKeyframe = 95 * time.Millisecond
	// longKeyframe is more than the usual one takes, on a link that just fits its layer.
	longKeyframe = 150 * time.Millisecond
	// deepQueue is one that has room for a keyframe of the base layer.
	deepQueue = 150 * time.Millisecond
)

// pace fills in how fast a layer is to be sent.
func (s *Selector) pace(now units.Instant, v *View, d *Decision) {
	rung := v.Ladder[d.Layer]
	d.Pace, d.Tight = s.link.pace(rung), s.link.saturated || s.link.brittle
	d.Even = s.link.delicate(rung)
	if g := v.Gauge; d.Layer == media.Base && g.Noise > noisy && g.Tide.High > deepQueue && !s.link.strict() {
		d.Pace, d.Tight = max(d.Pace, rung.Rate.Times(2.5)), false // a radio is as often faster than we think
	}
	if s.tcp {
		d.Pace, d.Tight, d.Shared = Wire(rung).Times(1.5), true, true // a queue that is nearly full drops bursts
	}
	// A capacity that was only guessed, at a step down, must not make keyframes late.
	d.Pace = max(d.Pace, rung.Keyframe.Over(max(v.Room*3/4, longKeyframe)))
	if s.member.Crowded(now) || s.overfull() {
		// One keyframe goes to many behind the same queue, at the same moment.
		d.Pace, d.Tight, d.Shared = max(needs(rung, 1), rung.Keyframe.Over(longestKeyframe)), true, true
	}
}
