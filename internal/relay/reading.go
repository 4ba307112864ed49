package relay

import "github.com/steadycast/steadycast/internal/base/units"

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
	before := c.readings.newest
	if c.readings.newest = c.video.Readings.Newest.Asked; c.readings.newest == before || c.readings.wanted < before {
		return
	}
	for _, d := range c.downstreams {
		if d.sender != nil && d.sender.AwaitsReading() {
			c.r.agenda.Set(&d.Task, now)
		}
	}
	for _, w := range c.watchers {
		if w.feed.AwaitsReading() {
			c.r.agenda.Set(&w.Task, now)
		}
	}
}
