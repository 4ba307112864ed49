package relay

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A member of the cluster may be behind a thin link too. While its pulls from several relays of another region lack room, it takes
// that for its own link, and tells their senders as an edge does. One relay's shortage may be that relay's, and concerns no other.

// memberLink is the way from one region.
type memberLink struct {
	control.SharedLink
	several    bool // relays have pulls that lack room
	turn       turnOnLink
	reviewedAt units.Instant
}

func (u *upstream) crossing() crossing {
	return crossingOf(u.camera.name, u.ingest.Ladder().Rungs, u.layers, true)
}

// reviewLink decides what to tell the sender of a pull from another region. One that has never lacked room is told nothing.
func (u *upstream) reviewLink(now units.Instant) {
	r := u.camera.r
	if u.link == nil && u.crossing().Fewest == 0 {
		return
	}
	region := r.zoneOf(u.relay).Region()
	if l := r.memberLinks[region]; now.Sub(l.reviewedAt) >= linkEvery {
		l.reviewedAt = now
		r.memberLinks[region] = l
		r.within(now, allLoops, func(now units.Instant) {
			l := r.memberLinks[region]
			l.review(now, r, region)
			r.memberLinks[region] = l
		})
	}
	l := r.memberLinks[region]
	if l.several {
		l.Turn = l.turn.has(now, u.camera.name)
		u.link = new(l.SharedLink)
	} else if u.link != nil {
		u.link = &control.SharedLink{Turn: true}
	}
}

func (l *memberLink) review(now units.Instant, r *Relay, region string) {
	var short []crossing
	var first session.Address
	*l = memberLink{turn: l.turn, reviewedAt: now}
	for _, c := range r.camerasByName() {
		for _, u := range c.upstreams {
			if !u.flowing(now) || u.layers == 0 || r.zoneOf(u.relay).Region() != region {
				continue
			}
			x := u.crossing()
			if l.SharedLink = together(l.SharedLink, x.SharedLink); x.Fewest > 0 {
				short, first = append(short, x), cmp.Or(first, u.relay)
				l.several = l.several || u.relay != first
			}
		}
	}
	l.turn.pass(now, 1, slices.DeleteFunc(short, func(x crossing) bool { return x.Fewest > l.Fewest }))
}
