package relay

import (
	"iter"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay cannot always tell that others are unable to pull from it. Only its HTTP side may have
// died, or it may have one peer, or be cut off together with some. But the relay where its publisher
// stands by can tell, and says so through that publisher. The camera then goes there, if that leaves nobody behind.

const (
	// pleadAfter lets viewers come to the camera first, if they can.
	pleadAfter = trustBus
	// A plea is repeated every pleadEvery, and stands for pleaStands.
	pleadEvery, pleaStands = 200 * time.Millisecond, 700 * time.Millisecond
	// A standby pings once a second, so one that is silent for standbySilence may have gone.
	standbySilence = 1500 * time.Millisecond
	// standbyPause is a little under that second, and well over the wait before a Ping is repeated.
	standbyPause = 800 * time.Millisecond
	// presentFor is how long an answer to a roll call counts. One may be lost.
	presentFor = 5 * pleadEvery / 2
	// rollCallFor is how long after the first plea the roll is called. By then Pings have shown who hears.
	rollCallFor = 2 * time.Second
	// unlocatedFor is time for a new publisher to find a standby.
	unlocatedFor = 30 * time.Second
	// arrival is time for a viewer that has found this relay to start on it.
	arrival = time.Second
	// callFor is time for a camera to come, and for the player that was turned away to ask again.
	callFor = 10 * time.Second
)

// pleading is a camera's part in that.
type pleading struct {
	pleadedAt   units.Instant // where its publisher stands by
	unlocatedAt units.Instant // when that was last said
	calledUntil units.Instant // it is wanted for a player that has no session

	plea            control.Plea
	pleaSince       units.Instant // when its repeats began
	pleaAt          units.Instant
	summoned        bool          // it is to go to the relay that pleads
	viewedAt        units.Instant // when a viewer was last known to be served from here
	viewerArrivedAt units.Instant
}

// hearing tells whether a viewer hears this relay, which the arrival of its Pings does not show.
// A standby repeats a Ping that is not answered, so one that is followed by a full pause was.
type hearing struct {
	pingedAt   units.Instant
	answeredAt units.Instant // of the last Ping that is known to have had its answer

	// That takes up to two seconds to show, so a relay that pleads also calls the roll. An older viewer does not answer.
	presentAt units.Instant
}

// hears reports whether the viewer is known to have heard this relay lately, and after since.
func (h *hearing) hears(now, since units.Instant) bool {
	return h.presentAt > since && now.Sub(h.presentAt) < presentFor ||
		h.answeredAt > since && now.Sub(h.answeredAt) < standbyPause+standbySilence
}

func (h *hearing) pinged(at units.Instant) {
	if at.Sub(h.pingedAt) >= standbyPause {
		h.answeredAt = h.pingedAt
	}
	h.pingedAt = at
}

// standsBy reports whether the session's publisher is alive, and sends to another relay.
func (s *source) standsBy(now units.Instant) bool {
	return s.steered && s.epoch == control.Standby && s.partner != "" && now.Sub(s.heard) < standbySilence
}

// plead asks for a camera that viewers wait for, and whose own relay does not answer a pull.
func (c *camera) plead(now units.Instant) {
	r, wait := c.r, pleadAfter
	if c.uplink.inTouch(now) { // those who watch in the cluster cannot come to an edge
		wait = dryAfter
	}
	if c.missingSince == 0 || now.Sub(c.missingSince) < wait || now.Sub(c.pleadedAt) < pleadEvery {
		return
	}
	// From a relay that is cut off or drains, it would have to go on at once.
	if r.reach.cutOff || r.draining() || c.flowing(now) {
		return
	}
	// Only their own relays know which of several publishers has the name.
	for _, s := range c.sources {
		if s.standsBy(now) && s.heard >= c.missingSince && c.viewers(now) > 0 && !c.pulls(now, s.partner) {
			c.pleadedAt = now
			r.send(s.id, control.KindPlea, control.Plea{From: r.config.Address, Standbys: c.followers(now, s.partner), For: c.pleadsFor(now)})
			c.callRoll(now, s.partner)
		}
	}
}

// tellIfUnlocated speaks up for a camera that has begun on a relay out of reach, and was last known elsewhere.
func (c *camera) tellIfUnlocated(now units.Instant) {
	r := c.r
	for _, s := range c.sources {
		if !s.standsBy(now) || now.Sub(s.began) > unlocatedFor || now.Sub(c.unlocatedAt) < pleadEvery || !r.outOfReach(now, s.partner) || r.reach.cutOff {
			continue
		}
		if location, _ := r.cluster.Locate(c.name); location.Relay != s.partner || location.Overtaken {
			c.unlocatedAt = now
			r.send(s.id, control.KindPlea, control.Plea{From: r.config.Address, Standbys: control.Unlocated})
		}
	}
}

// standbys yields the viewers of another relay who stand by here.
func (c *camera) standbys(now units.Instant, primary session.Address) iter.Seq[*watcher] {
	return func(yield func(*watcher) bool) {
		for _, p := range c.r.parties {
			w, ok := p.(*watcher)
			if ok && w.camera == c && w.primary == primary && now.Sub(w.heard) < standbySilence && !yield(w) {
				return
			}
		}
	}
}

// followers returns how many of a relay's viewers stand by here, and have heard this one since it lost the camera.
func (c *camera) followers(now units.Instant, primary session.Address) (n int) {
	for w := range c.standbys(now, primary) {
		if w.hearing.hears(now, c.missingSince) {
			n++
		}
	}
	return n
}

// callRoll asks them whether they hear. The next plea counts the answers.
func (c *camera) callRoll(now units.Instant, primary session.Address) {
	if now.Sub(c.missingSince) >= pleadAfter+rollCallFor {
		return
	}
	var called []session.ID
	for w := range c.standbys(now, primary) {
		called = append(called, w.id)
	}
	slices.Sort(called) // a map's order would differ from run to run
	for _, id := range called {
		c.r.send(id, control.KindRollCall, control.Query{})
	}
}

// hearPlea takes one that the publisher has passed on.
func (s *source) hearPlea(now units.Instant, plea control.Plea) {
	c := s.camera
	if s != c.publisher() || s.partner == "" || plea.From != s.partner || c.isOnlyForRevoked(plea) {
		return
	}
	if plea.Standbys == control.Unlocated {
		if c.r.reach.cutOff {
			c.claimedAt = now // too late to get out
		}
		return
	}
	if now.Sub(c.pleaAt) >= pleaStands || plea.From != c.plea.From {
		c.pleaSince = now
	} else if now.Sub(c.pleaAt) < pleadEvery/2 {
		return // or a publisher could have its standby's relay dialled as often as it liked
	}
	if c.plea, c.pleaAt = plea, now; c.viewers(now) > 0 {
		c.unsettledAt = now
		c.connect(now, plea.From) // to find out whether they could be served from there
	}
	c.reviewNow(now)
}

// reviewPlea decides whether the camera is to go. It never leaves viewers that would then be dark, so it is not called back.
func (c *camera) reviewPlea(now units.Instant) {
	c.summoned = false
	if !c.local(now) {
		c.viewedAt = now
		return
	}
	viewers := c.viewers(now)
	if viewers > 0 {
		c.viewedAt = now
	}
	from := c.plea.From
	if now.Sub(c.pleaAt) >= pleaStands || from != c.heir(now) ||
		slices.ContainsFunc(c.downstreams, func(d *downstream) bool { return d.need.From == from && now.Sub(d.heard) < dryAfter }) {
		return
	}
	// Those who wait may be on their way here, and must not cross with it.
	coming := now.Sub(max(c.viewerArrivedAt, c.soughtUntil.Add(-seekFor))) < arrival
	c.summoned = c.pulls(now, from) || !coming && !c.pulled(now) && viewers <= c.plea.Standbys
}

// summonedNow reports whether those who pull the camera have had time to connect to where it is going.
func (c *camera) summonedNow(now units.Instant) bool {
	return c.summoned && (!c.pulled(now) || now.Sub(c.pleaSince) >= firstEviction)
}

// forlorn reports whether a camera that publishes here has lately had no viewer on this side of any cut.
func (c *camera) forlorn(now units.Instant) bool {
	return c.local(now) && now.Sub(c.viewedAt) >= dryAfter
}

// viewers returns how many are known to want the camera from this relay, here or on those that pull it.
func (c *camera) viewers(now units.Instant) (n int) {
	if now < c.calledUntil {
		n++
	}
	for _, w := range c.watchers {
		if silent := now.Sub(w.heard); silent < unseatAfter/3 || !w.steered && silent < plainSilence {
			n++
		}
	}
	for _, d := range c.downstreams {
		if now.Sub(d.heard) < pullTimeout {
			n += d.need.Viewers
		}
	}
	return n
}

// pulled reports whether another relay gets the camera from this one for its viewers.
func (c *camera) pulled(now units.Instant) bool {
	return c.uplink.inTouch(now) || slices.ContainsFunc(c.downstreams, func(d *downstream) bool { return d.need.Viewers > 0 && now.Sub(d.heard) < pullTimeout })
}

// pulls reports whether a relay answers this one's pull.
func (c *camera) pulls(now units.Instant, relay session.Address) bool {
	return slices.ContainsFunc(c.upstreams, func(u *upstream) bool { return u.relay == relay && u.heard != 0 && now.Sub(u.heard) < pullTimeout })
}

// Summon reports whether a camera's video can now be had from no relay but that one. If so, the
// camera is sought and called here for a while, as it would be for a viewer who waited.
func (r *Relay) Summon(now units.Instant, name string, from session.Address) (awaited bool) {
	location, _ := r.cluster.Locate(name)
	if c := r.cameras[name]; location.Relay != from || c != nil && c.flowing(now) {
		return false
	}
	c := r.camera(now, name)
	c.calledUntil, c.soughtUntil = now.Add(callFor), now.Add(callFor)
	c.reviewIfUnsupplied(now)
	return true
}
