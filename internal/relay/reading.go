package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// readings is what a camera's sessions have been woken for, of the questions about its clock and their answers.
// See control.Answerer.
type readings struct{ wanted, newest units.Instant }

// askThrough wakes the sessions toward the camera, if somebody has begun to wait for a reading.
func (c *camera) askThrough(now units.Instant) {
	if c.readings.wanted == c.video.Readings.Wanted {
		return
	}
	c.readings.wanted = c.video.Readings.Wanted
	for _, s := range c.sources {
		if s.ingest != nil {
			c.r.agenda.Set(&s.Task, now)
		}
	}
	for _, u := range c.upstreams {
		if u.attached {
			c.r.agenda.Set(&u.Task, now)
		}
	}
}

// passReading wakes the sessions that wait for a reading, if one has come.
func (c *camera) passReading(now units.Instant) {
	if !c.readings.answered(&c.video) {
		return
	}
	for _, d := range c.downstreams {
		if d.sender != nil && d.sender.AwaitsReading() {
			c.r.agenda.Set(&d.Task, now)
		}
	}
	c.outlet.wakeReaders(now)
	c.tellRemotes(now)
}

// answered reports whether a new reading has come, for which somebody may be waiting.
func (r *readings) answered(video *media.Camera) bool {
	before := r.newest
	r.newest = video.Readings.Newest.Asked
	return r.newest != before && r.wanted >= before
}

func (o *outlet) wakeReaders(now units.Instant) {
	for _, w := range o.watchers {
		if w.feed.AwaitsReading() {
			o.r.agenda.Set(&w.Task, now)
		}
	}
}
