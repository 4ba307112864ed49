package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
)

const (
	// A keyframe may wait up to a frame for a viewer within nearTrip. A further one has no time to spare.
	nearTrip = 150 * time.Millisecond
	// A newcomer's layer is kept coming for so long, if the newcomer does not.
	expectFor = time.Second
)

// approach is what a relay does for a steered viewer while its handshake runs. It asks the
// camera for the first keyframe so that the two round trips, the viewer's and the camera's, end together.
type approach struct {
	starts            media.LayerSet // its first layer, if its offer said
	falseStart        bool
	cameraTrip, frame time.Duration // what a request takes to be answered, at the least, and how much longer it may
	offeredAt         units.Instant
	checkedAt         units.Instant // when its first ICE check came
	askAt             units.Instant // zero unless the keyframe is yet to be asked for
	askedAt           units.Instant
}

// expect returns the approach of a viewer who has just made an offer.
func (c *camera) expect(now units.Instant, request session.Request) approach {
	a := approach{falseStart: request.FalseStart, offeredAt: now, frame: min(c.interval, time.Second/30)}
	if c.video.Readings.Newest.From == 0 { // a stock encoder's frames cannot be dated from before the viewer has asked
		a.starts, a.cameraTrip = request.Starts, max(c.video.ArrivalAge-c.video.Delay(now).Total(), 0)
	}
	return a
}

// Checked implements session.Server. After a false start, the activation is a round trip away.
func (r *Relay) Checked(now units.Instant, id session.ID) {
	if w, ok := r.partyTo(id).(*watcher); ok && w.approach.falseStart {
		w.approach.checkedAt = now
		w.expectIn(now, now.Sub(w.approach.offeredAt))
		r.agenda.Set(&w.Task, now)
	}
}

// expectIn plans the keyframe of a viewer whose activation is a round trip away.
func (w *watcher) expectIn(now units.Instant, trip time.Duration) {
	a := &w.approach
	if a.starts == 0 || trip <= 0 || trip > media.Deadline {
		return
	}
	lead := a.cameraTrip
	if trip < nearTrip {
		lead += a.frame
	}
	a.askAt = now.Add(max(trip-lead, 0))
}

// askAhead is for a viewer that has no feed yet, and returns when to call it again.
func (w *watcher) askAhead(now units.Instant) units.Instant {
	a := &w.approach
	if a.askAt > now {
		return a.askAt
	}
	if a.askAt != 0 {
		a.askAt, a.askedAt = 0, now
		w.setDemand(now, feed.Demand{Layers: a.starts, Keyframe: media.NoLayer})
		c, starts := w.camera, a.starts
		w.outlet.atHome(now, func(now units.Instant) {
			c.ahead |= starts
			c.wake(now)
		})
	}
	if a.askedAt == 0 {
		return units.Never
	}
	if end := a.askedAt.Add(expectFor); now < end {
		return end
	}
	if a.askedAt = 0; w.handover == nil {
		w.setDemand(now, noDemand)
	}
	return units.Never
}

// echoCheck gives an activation that came with the handshake, and so has no stamp to echo, one that
// will do. The viewer counts its lease from when it had our flight, which the first check drew.
func (w *watcher) echoCheck(ping *control.Ping) {
	if ping.Echo == 0 && w.approach.checkedAt != 0 {
		ping.Echo = control.StampAt(w.approach.checkedAt)
	}
}
