package failover

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Advance pings and dials, and returns when to call it again.
func (ls *Lines) Advance(now units.Instant) units.Instant {
	ls.keep(now)
	active := ls.Active
	if ls.stale {
		active = nil
	}
	troubled := active == nil || active.Late(now) > active.Patience()
	cutOff := active != nil && active.Route.CutOff && now.Sub(ls.cutOffAt) < refugeSearch
	next := ls.pingAll(now, active, troubled || cutOff || ls.Doubt)

	answering := ls.Spare(func(l *Line) bool { return !ls.silent(now, l) }) != nil
	switch {
	case active != nil && ls.Scout,
		cutOff && ls.Spare(func(l *Line) bool { return !l.Pong.CutOff && !ls.silent(now, l) }) == nil,
		!answering && (active == nil || ls.silent(now, active)):
		return min(next, ls.search(now, active))
	case troubled, cutOff, active.Route.Dry && len(ls.spares) == 0 && ls.dialer.dialling(now):
		return next
	default:
		return min(next, ls.keepStandby(now))
	}
}

func (ls *Lines) pingAll(now units.Instant, active *Line, probing bool) units.Instant {
	next, often := units.Never, probeEvery
	if ls.Jammed(now) {
		often = activeEvery
	}
	if l := ls.Active; l != nil {
		every := activeEvery
		if probing {
			every = often
		}
		next = ls.ping(now, l, every, ls.Standby())
	}
	for _, l := range ls.spares {
		every := standbyEvery
		if probing {
			every = often
		} else if l.Late(now) > overdue {
			every = activeEvery
		}
		next = min(next, ls.ping(now, l, every, active))
	}
	return next
}

// maxSpares bounds the lines that a search keeps open.
const maxSpares = 3

// search dials one relay after another, for as long as it is called.
func (ls *Lines) search(now units.Instant, active *Line) units.Instant {
	for len(ls.spares) > maxSpares {
		stalest := ls.spares[0]
		for _, l := range ls.spares {
			if l.Late(now) >= stalest.Late(now) {
				stalest = l
			}
		}
		ls.Drop(stalest)
	}
	ls.dialer.deserted = active != nil && ls.silent(now, active)
	ls.dialer.bothSilent = ls.dialer.deserted && active.Route.Tight && ls.allSparesSilent(now)
	return ls.dialer.race(now, func(relay session.Address) standing {
		found := unconnected
		for _, l := range append([]*Line{active}, ls.spares...) {
			switch {
			case l == nil || !l.goesBy(relay):
			case !ls.silent(now, l):
				return connected
			default:
				found = silent
			}
		}
		return found
	})
}

// allSparesSilent reports whether there are spare lines, and none answers.
func (ls *Lines) allSparesSilent(now units.Instant) bool {
	return len(ls.spares) > 0 && ls.Spare(func(l *Line) bool { return !ls.silent(now, l) }) == nil
}

// keepStandby is the work of calm times: to have one spare line, that answers,
// on the relay that the camera itself would move to.
func (ls *Lines) keepStandby(now units.Instant) units.Instant {
	if dead := ls.Spare(func(l *Line) bool { return ls.twin(l) || ls.outdone(l) || ls.remote(l) }); dead != nil {
		ls.Shun(now, dead.Relay)
		ls.Drop(dead)
	}
	if len(ls.spares) > 1 && !ls.Doubt && ls.spares[0].answered != 0 {
		ls.closeSpares(ls.spares[0])
	}
	ls.yield(now)
	ls.dialer.patient = ls.Grace > 0 || ls.Active.Route.SpreadMs > 0
	want := ls.dialer.standbyFor(now, ls.Active, ls.Spare(func(*Line) bool { return true }))
	dialling := ls.dialer.keepOnly(now, want)
	if want == "" {
		if ls.turn.cancel(); !ls.bereft(now) {
			ls.turn.reset()
		}
		return units.Never
	}
	ls.turn.draw(now, ls.random, standbySpread)
	if due := ls.standbyDue(now); now < due {
		return due
	}
	if !dialling {
		ls.dialer.dialStandby(now, want)
	}
	return units.Never
}

// twin reports whether a spare leads to the active relay.
func (ls *Lines) twin(l *Line) bool {
	return l.Relay == ls.Active.Relay || l.Name() == ls.Active.Name()
}

// remote reports whether a spare's relay is cut off from a cluster that has the camera.
// The last relay left says so too, before the active line seems late. So that must have answered since.
// A publisher's Route says CutOff only when it is to leave, so its Pong is what shows that both are.
func (ls *Lines) remote(l *Line) bool {
	active := ls.Active
	inCluster := !active.Pong.CutOff && !active.Route.CutOff && !active.Route.Dry
	return l.Pong.CutOff && inCluster && active.answered >= l.answered
}

// outdone reports whether the active line has long been answering Pings that
// a spare has not.
func (ls *Lines) outdone(l *Line) bool {
	return l.waiting != 0 && ls.Active.answered.Sub(max(l.waiting, ls.Active.runStart)) > standbyDead
}

// Searching reports whether a search has begun to dial, and has not been called off.
func (ls *Lines) Searching() bool { return ls.dialer.raced > 0 }
