package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A relay listens for this many others, so that two may be down without its
	// taking itself for cut off.
	sentinels     = 3
	sentinelEvery = 60 * time.Millisecond
	// cutAfter, with a round trip, spans three of their answers.
	cutAfter = 3 * sentinelEvery
)

// reach is whether a relay that has cameras can talk to the rest of the
// cluster. Silent pulls could not tell it, since their relays may have died. Nor
// could the Bus, which may be down.
type reach struct {
	task
	sentinels []session.Address
	chosenFor uint64 // the version of the cluster's membership
	heard     units.Instant
	cutAt     units.Instant // zero unless the relay is cut off
}

func (r *Relay) cutOff() bool { return r.reach.cutAt != 0 }

// listen starts listening for the sentinels, if the relay was not.
func (r *Relay) listen(now units.Instant) {
	if r.reach.place == 0 {
		r.reach.heard = now.Add(dialTimeout)
		r.agenda.set(&r.reach.task, now)
	}
}

func (r *Relay) advanceReach(now units.Instant) units.Instant {
	s := &r.reach
	if r.claimed == 0 {
		s.cutAt = 0
		return units.Never
	}
	if version := r.cluster.Version(); s.sentinels == nil || s.chosenFor != version {
		// Each relay has its own order, so none is listened for by all.
		s.sentinels = firstDistinct(sentinels, r.config.Address, r.order(string(r.config.Address)))
		s.chosenFor = version
	}
	var rtt time.Duration
	for _, relay := range s.sentinels {
		if n := r.neighbour(now, relay); n != nil {
			n.hurry(now)
			rtt = max(rtt, n.rtt)
		}
	}
	// While the relay stood still it asked nobody.
	silent := now.Sub(max(s.heard, r.lag.stalledAt))
	if cut := len(s.sentinels) > 0 && silent > cutAfter+rtt; cut && !r.cutOff() {
		s.cutAt = now
		r.weighCameras(now)
	} else if now.Sub(s.heard) < cutAfter {
		s.cutAt = 0
	}
	return now.Add(sentinelEvery / 2)
}
