package relay

import (
	"math/bits"

	"github.com/steadycast/steadycast/internal/base/units"
)

// scope is what a piece of shared work touches, besides the machine and the loop that does it.
type scope interface {
	// touches returns the loops to hold. Call it in Control.
	touches() loopSet
}

// loopSet has a bit for each loop.
type loopSet uint64

const ownLoop, allLoops loopSet = 0, ^loopSet(0)

func (s loopSet) touches() loopSet { return s }

func (r *Relay) touches() loopSet { return 1 << r.index }

// A camera's viewers read its routes and its move, on whichever loops they are.
func (c *camera) touches() loopSet {
	loops := c.r.touches()
	for _, o := range c.remotes {
		loops |= o.r.touches()
	}
	return loops
}

func (w *watcher) touches() loopSet    { return w.r.touches() | w.camera.r.touches() }
func (s *source) touches() loopSet     { return s.camera.touches() }
func (u *upstream) touches() loopSet   { return u.camera.touches() }
func (d *downstream) touches() loopSet { return d.camera.touches() }
func (n *neighbour) touches() loopSet  { return n.r.touches() }
func (g *guarantor) touches() loopSet  { return g.r.touches() }
func (meshSession) touches() loopSet   { return 1 } // the first

// cameraNamed is the scope of whichever camera has a name when the work is done.
type cameraNamed struct {
	*machine
	name string
}

func (n cameraNamed) touches() loopSet {
	if c := n.cameras[n.name]; c != nil {
		return c.touches()
	}
	return ownLoop
}

// grip is the hold that the loop in Control has on others.
type grip struct {
	controller *Relay // nil outside Control
	loops      loopSet
	late       loopSet // the one that could last not be held
}

// take holds the loops of a scope, and returns a time that none of them has passed. If one of them has lost its core,
// it returns that one as missed, or if told to wait, waits for it. The caller must let go in any case.
func (g *grip) take(now units.Instant, s scope, wait bool) (_ units.Instant, missed loopSet) {
	r := g.controller
	if r == nil || !r.several {
		return now, 0
	}
	for left := s.touches() & (1<<len(r.loops) - 1) &^ g.loops; left != 0; left &^= g.loops {
		next := left
		if left&g.late != 0 { // so that no other is held while that one is tried in vain
			next = g.late
		}
		l := r.loops[bits.TrailingZeros64(uint64(next))]
		at, ok := r.config.Hold(l.index, wait)
		if !ok {
			g.late = l.touches()
			return now, g.late
		}
		now = max(now, at)
		g.add(now, l)
	}
	return now, 0
}

func (g *grip) add(now units.Instant, l *Relay) {
	l.held, g.loops = true, g.loops|l.touches()
	if l.several {
		l.lag.now, l.lag.wokeAt = now, max(l.lag.wokeAt, l.first().noted.wokeAt)
	}
}

// letGo lets all but the loop in Control go on, and wakes those that were given something to do.
func (g *grip) letGo(now units.Instant) {
	r := g.controller
	for r != nil && g.loops != r.touches() {
		l := r.loops[bits.TrailingZeros64(uint64(g.loops&^r.touches()))]
		if len(l.condemned) > 0 {
			l.wantControl()
		}
		due := min(l.agenda.Next(), l.ControlDue())
		wake := due < l.lag.due && now < l.lag.due
		if wake {
			l.lag.due = max(due, now)
		}
		l.held, g.loops = false, g.loops&^l.touches()
		r.config.LetGo(l.index)
		if wake {
			r.config.Post(l.index, func(units.Instant) {})
		}
	}
}

// holds reports whether the code that runs for this loop may touch the machine and a scope.
func (r *Relay) holds(s scope) bool {
	return !r.several || r.held && s.touches()&(1<<len(r.loops)-1)&^r.grip.loops == 0
}

// within runs f once a scope is held: now, or in this loop's next Control.
func (r *Relay) within(now units.Instant, s scope, f func(now units.Instant)) {
	if r.holds(s) {
		f(now)
	} else {
		r.later(0, s, f)
	}
}

// pass is within, on a loop that may be running.
func (r *Relay) pass(now units.Instant, to *Relay, s scope, f func(now units.Instant)) {
	if to == r || r.holds(to) {
		to.within(now, s, f)
	} else {
		r.config.Post(to.index, func(now units.Instant) { to.within(now, s, f) })
	}
}

// apartOn runs f, which needs only that loop, from any loop's Control.
func (r *Relay) apartOn(now units.Instant, f func(now units.Instant)) {
	if r.apart() {
		r.config.Post(r.index, f)
	} else {
		f(now)
	}
}
