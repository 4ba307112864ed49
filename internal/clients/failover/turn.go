package failover

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

const (
	// A standby is dialled at a random time in this span, which keeps its
	// handshake clear of the first keyframe, and a crowd's from coming at once.
	standbyAfter, standbySpread = 300 * time.Millisecond, 1500 * time.Millisecond
	// A busy relay widens the span, up to widestSpread. The failovers come first, so the span begins after
	// one settlePart of its own length, and after settleFor at the latest.
	settlePart, settleFor, widestSpread = 4, 2 * time.Second, 10 * time.Second
	// A busy relay that has been dry for dryPatience is not just waiting for its camera to fail over.
	dryPatience = time.Second
	// A client that comes to want a standby within joinedFor of its first dial has only just joined.
	joinedFor = 4 * time.Second
	// A queue that has stood for realJam is not a busy relay's lateness.
	realJam = time.Second
)

// standbyTurn is a client's place among all those who need a standby.
type standbyTurn struct {
	wantedAt    units.Instant // zero while it needs none
	place, span time.Duration // how far into that span its turn is
	since       units.Instant // when it first drew a place for this standby, however often it has drawn again
	faulted     bool          // the last line was lost to a fault
}

// draw gives the client a place in a span, unless it has one.
func (t *standbyTurn) draw(now units.Instant, random *rand.Rand, span time.Duration) {
	t.since = cmp.Or(t.since, now)
	if t.wantedAt == 0 {
		t.wantedAt, t.place, t.span = now, time.Duration(random.Int64N(int64(span))), span
	}
}

// cancel gives up the client's place.
func (t *standbyTurn) cancel() { t.wantedAt = 0 }

// reset also forgets how long it has waited.
func (t *standbyTurn) reset() { t.wantedAt, t.since = 0, 0 }

// soon returns the client's turn in the span that it has drawn from.
func (t *standbyTurn) soon() units.Instant { return t.wantedAt.Add(standbyAfter + t.place) }

// within returns its turn in a span that a busy relay has asked for. That relay's own lateness
// looks like a brief jam, which draws a new place, so the span begins when the first was drawn.
func (t *standbyTurn) within(spread time.Duration) units.Instant {
	settle := min(max(spread/settlePart, standbyAfter), settleFor)
	return t.since.Add(settle + time.Duration(float64(min(spread, widestSpread))*t.place.Seconds()/t.span.Seconds()))
}

// standbyDue returns when to dial the standby that is wanted.
func (ls *Lines) standbyDue(now units.Instant) units.Instant {
	route, t := ls.Active.Route, &ls.turn
	switch spread := time.Duration(route.SpreadMs) * time.Millisecond; {
	case route.Leaving, route.Dry && spread <= 0:
		return now
	case route.Dry:
		return min(ls.Active.driedAt.Add(dryPatience), t.within(spread))
	case spread > 0 && ls.bereft(now), spread > 0 && route.Crowded && ls.newcomer():
		return t.within(spread)
	}
	return t.soon()
}

// newcomer reports whether the standby that is wanted is that of a join.
func (ls *Lines) newcomer() bool {
	return len(ls.spares) == 0 && ls.turn.since.Sub(ls.dialer.began) < joinedFor
}

// bereft reports whether a fault has left the client with no standby that answers.
func (ls *Lines) bereft(now units.Instant) bool {
	if len(ls.spares) > 0 {
		return ls.Spare(func(l *Line) bool { return !ls.silent(now, l) }) == nil
	}
	return ls.turn.faulted
}

// checkSpares pings the spares at once if a busy relay's Route wants the standby elsewhere. Whether they answer decides how soon it moves.
func (ls *Lines) checkSpares(route control.Route) {
	for _, l := range ls.spares {
		if route.SpreadMs > 0 && len(route.Relays) > 0 && !l.goesBy(route.Relays[0]) {
			l.PingNow()
		}
	}
}
