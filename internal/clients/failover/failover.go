// Package failover keeps a client's lines to the cluster: one active, and a
// warm standby on another relay. Viewers and publishers share it.
//
// Silence cannot tell a dead relay from a gap in the client's own link. The
// standby can, because it crosses the same link: a relay is at fault only when
// the standby keeps answering Pings that the active line does not.
package failover

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// lead is for how long a standby must outdo the active line. It spans
	// several Pings, so chance loss does not do it. It is doubled for shaken
	// after the standby has been late too, since the link is then at fault.
	lead, shaken = 2 * probeEvery, 3 * time.Second
	// When every line's Pings are this late, further relays are dialled.
	// On a link that has not stumbled for calm, there is less reason to wait. But a relay that says
	// that it is busy may only be behind, and dials by all its clients would leave the others behind too.
	allLate, allLateIfCalm, calm = 350 * time.Millisecond, 130 * time.Millisecond, 30 * time.Second
	// For this long after the active relay is cut off, a refuge is looked for.
	refugeSearch = 3 * time.Second
	// A standby this late, while the active line answers, is replaced.
	standbyDead = 1500 * time.Millisecond
)

// Lines is all of a client's sessions. Its owner decides when to leave the
// active one and take another; Lines dials, pings, and says who is answering.
type Lines struct {
	// Active is nil while the client is joining or between relays.
	Active *Line
	// Doubt is set by the owner while it may soon want another line, or is
	// waiting for this one to start. All lines are then pinged often.
	Doubt bool
	// Scout is set by the owner to have further relays dialled, although the
	// active one answers.
	Scout bool
	// Grace is set by a viewer that asks for a delayed picture, and by a publisher that has such viewers.
	Grace time.Duration
	// Report, if set, appends what is to go ahead of a Ping on the active line, in the same datagram.
	Report func(now units.Instant, b []byte) []byte

	shell     session.Shell
	random    *rand.Rand
	spares    []*Line // open and not active; mostly just the standby
	dialer    dialer
	keeping   keeping
	home      home
	scattered bool
	stale     bool // the active line is for an earlier request
	turn      standbyTurn
	lostAt    units.Instant // when an active line last failed, until a queue has followed
	cutOffAt  units.Instant // when the active relay said that it was cut off
	stumbled  units.Instant // when a spare line last answered late
	rtt       least         // of all lines
	buffer    []byte
}

// New returns Lines that start dialling at the first Advance.
func New(request session.Request, relays []session.Address, shell session.Shell, random *rand.Rand) *Lines {
	return &Lines{shell: shell, random: random, dialer: newDialer(request, relays, shell, random), rtt: least{delay: farthest, at: 1}}
}

// Learn adds relays to those that may be dialled.
func (ls *Lines) Learn(relays []session.Address) { ls.dialer.learn(relays) }

// Scatter has the next offer go to any of the relays, as if they were behind one name, and not to the camera's likeliest.
func (ls *Lines) Scatter() {
	ls.scattered = true
	if d := &ls.dialer; len(d.order) > 1 {
		d.prefer([]session.Address{d.order[ls.random.IntN(len(d.order))].relay})
	}
}

// Contest has the first offer go to several of the relays at once, so that the nearest is taken, and with it its region.
func (ls *Lines) Contest() { ls.dialer.contest = len(ls.dialer.order) > 1 }

// StartOn has a viewer's offers say, while it joins, on which layer it expects to start.
func (ls *Lines) StartOn(l media.Layer) { ls.dialer.starts = media.LayerSet(0).With(l) }

// Retarget starts again for another camera. The active line stays until the
// owner drops it.
func (ls *Lines) Retarget(camera string) {
	ls.closeSpares(nil)
	ls.dialer.retarget(camera)
	ls.stale = ls.Active != nil
	// A relay that was only learnt of may be in another region, and those that were given may all have failed. Abroad, they have.
	if d := &ls.dialer; ls.stale && (ls.Abroad(ls.Active) || ls.scattered && !(d.order[0].given && d.wasGiven(ls.Active.Relay))) {
		d.prefer([]session.Address{ls.Active.Relay})
	}
}

// Close ends all sessions, and dials no more.
func (ls *Lines) Close() {
	ls.closeSpares(nil)
	ls.dialer.stop()
	if ls.Active != nil {
		ls.Drop(ls.Active)
	}
}

// Refusal returns why the last offer failed, unless one has succeeded since.
func (ls *Lines) Refusal() *session.Refusal { return ls.dialer.refusal }

// Standby returns the spare line that is first in the camera's order, or nil. One
// that has not answered may yet be refused a seat, so any that has comes before it.
func (ls *Lines) Standby() *Line {
	return cmp.Or(ls.Spare(func(l *Line) bool { return l.answered != 0 }), ls.Spare(func(*Line) bool { return true }))
}

// Spare returns the first spare line that suits, or nil.
func (ls *Lines) Spare(suits func(*Line) bool) *Line {
	if i := slices.IndexFunc(ls.spares, suits); i >= 0 {
		return ls.spares[i]
	}
	return nil
}

// Better returns a spare line that has kept answering while the active one
// has not, or nil.
func (ls *Lines) Better(now units.Instant) *Line {
	wanted := lead
	if now.Sub(ls.stumbled) < shaken {
		wanted *= 2
	}
	return ls.Spare(func(l *Line) bool {
		return l.Fresh(now) && l.answered.Sub(max(l.runStart, ls.Active.answered)) >= wanted
	})
}

// Refuge returns a spare line to a relay that is in touch with the cluster, if
// the active one is not. One that has just woken or restarted will not do, on an
// old line or a new one: its silence may be why the other thinks so.
func (ls *Lines) Refuge(now units.Instant) *Line {
	if now.Sub(ls.stumbled) < allLate {
		return nil
	}
	return ls.Spare(func(l *Line) bool {
		return ls.Active.Route.CutOff && l.Fresh(now) && !l.Pong.CutOff && now.Sub(l.returned) >= allLate
	})
}

// silent reports whether a line is so late that it may be dead.
func (ls *Lines) silent(now units.Instant, l *Line) bool {
	if (ls.Jammed(now) || l.Route.Crowded) && (now.Sub(l.PongAt) < allLate+activeEvery || l.answered == 0 && now.Sub(l.Opened) < leastWait) {
		return false // its answers only wait in the queue, as those of any other line would
	}
	return l.Late(now) >= allLate || l.Late(now) >= allLateIfCalm && now.Sub(ls.stumbled) > calm && l.Route.SpreadMs == 0
}

// mayNeed reports whether the client may be about to ask a line's relay for a seat. A Route shows that it has been given one.
func (ls *Lines) mayNeed(now units.Instant, l *Line) bool {
	active := ls.Active
	return active.Route.Version == 0 || l != active && (active.Route.Dry || ls.silent(now, active))
}

// Activate makes a spare line the active one. Any other must have been dropped,
// or is left for the owner to close.
func (ls *Lines) Activate(l *Line) {
	ls.spares = slices.DeleteFunc(ls.spares, func(s *Line) bool { return s == l })
	ls.Active, ls.stale = l, false
	ls.turn.reset()
	ls.dialer.settled()
	ls.reviewHome()
	l.PingNow()
}

// Shun keeps standbys off a relay for a while, because it failed or is leaving.
func (ls *Lines) Shun(now units.Instant, relay session.Address) {
	ls.turn.faulted = ls.Active == nil || !ls.Active.Route.Leaving || ls.Active.Route.Impaired
	if l := ls.Active; l != nil && l.Relay == relay {
		ls.dialer.jam.outlive(now, l)
		if !l.Route.Leaving {
			ls.lostAt = now
		}
	}
	ls.dialer.shun(now, relay)
}

// Drop closes a line.
func (ls *Lines) Drop(l *Line) {
	ls.remove(l)
	ls.shell.Close(l.Session)
}

func (ls *Lines) remove(l *Line) {
	if l == ls.Active {
		ls.Active, ls.stale = nil, false
	}
	ls.spares = slices.DeleteFunc(ls.spares, func(s *Line) bool { return s == l })
}

func (ls *Lines) closeSpares(keep *Line) {
	for _, l := range slices.Clone(ls.spares) {
		if l != keep {
			ls.Drop(l)
		}
	}
}

// Line returns the open line with that session, or nil.
func (ls *Lines) Line(id session.ID) *Line {
	if ls.Active != nil && ls.Active.Session == id {
		return ls.Active
	}
	return ls.Spare(func(l *Line) bool { return l.Session == id })
}

// Opened takes a session that has opened, as a spare line.
func (ls *Lines) Opened(now units.Instant, id session.ID, terms session.Terms) *Line {
	relay, returned := ls.dialer.opened(id, terms.Name)
	if relay == "" {
		return nil
	}
	l := &Line{Session: id, Relay: relay, Terms: terms, Opened: now}
	if returned {
		l.returned = now
	}
	if active := ls.Active; active != nil && ls.silent(now, active) {
		// The last three round trips of its handshake count as Pings answered.
		l.runStart, l.answered = now.Add(-3*active.RTT()), now.Add(-active.RTT())
	}
	ls.keeping.opened(l)
	ls.spares = append(ls.spares, l)
	ls.rank()
	return l
}

// Closed takes a session that has ended, or never opened.
func (ls *Lines) Closed(now units.Instant, id session.ID, why session.Refusal) {
	if l := ls.Line(id); l != nil {
		if l == ls.Active && l.Terms.WebSocket { // a relay resets one whose acknowledgements are late
			ls.dialer.jam.waste(now)
		}
		ls.Shun(now, l.Relay)
		ls.turn.faulted = ls.turn.faulted && now.Sub(l.Opened) >= standbyTimeout // or it was refused a seat, and has had its turn
		ls.remove(l)
		return
	}
	if why.Reason == session.Denied && ls.Active != nil && !ls.stale {
		why.Reason = session.Busy // one relay with the wrong key must not end a session that works
	}
	ls.dialer.refused(now, id, why)
}

// Receive takes a control message from a line. It acts on Pong and Route, and
// reports whether the message was a Pong that is now the line's newest.
func (ls *Lines) Receive(now units.Instant, l *Line, kind control.Kind, body []byte) bool {
	switch kind {
	case control.KindPong:
		pong, err := control.ParsePong(body)
		if pong.Deferred() {
			return false
		}
		if l != ls.Active && l.Late(now) > overdue {
			ls.stumbled = now
		}
		before := l.answered
		newest := err == nil && l.heard(now, pong)
		if l.answered != before {
			ls.gauge(now, l, before, pong)
			ls.reviewHome()
		}
		return newest
	case control.KindRoute:
		route, err := control.ParseRoute(body)
		if err != nil || route.Version < l.Route.Version {
			return false
		}
		if route.CutOff && !l.Route.CutOff {
			ls.cutOffAt = now
		}
		if route.Dry && !l.Route.Dry {
			l.driedAt = now
		}
		before := l.Route
		l.Route, ls.dialer.regional, ls.dialer.crowded = route, route.Regional, route.Crowded
		ls.sendStanding(l)
		if l == ls.Active && !ls.stale {
			ls.dialer.prefer(route.Relays)
			ls.rank()
			ls.checkSpares(route)
			if route.Adrift && !route.CutOff || !route.Dry && len(before.Relays) > 0 && before.Relays[0] != ls.dialer.order[0].relay {
				ls.dialer.pardon() // whatever it did before, the camera is there, or now stands by there
			}
		}
	}
	return false
}

func (ls *Lines) rank() {
	rank := func(l *Line) int { return min(ls.dialer.rank(l.Relay), ls.dialer.rank(l.Name())) }
	slices.SortStableFunc(ls.spares, func(a, b *Line) int { return rank(a) - rank(b) })
}
