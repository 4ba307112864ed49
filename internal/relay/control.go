package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/agenda"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
)

const (
	// controlGap is the least time between a loop's Controls.
	controlGap = 3 * time.Millisecond
	// mostWaiting bounds the datagrams that wait for a Control.
	mostWaiting = 8192
	// The relay speaks to its peers once it has heard all that waited, or else after longestMute. They would all give up one that never caught up.
	longestMute = 50 * time.Millisecond
	// askAgain is how often a loop passes on that its feeds need a surety.
	askAgain = vouchEvery / 4
)

// waiting is what a loop has left for its next Control.
type waiting struct {
	calls    []call
	sessions map[session.ID]int       // how many of those open, move or close each one, whose datagrams wait behind them
	tasks    map[*agenda.Task]bool    // that have been postponed
	partners map[session.Address]bool // that its viewers have needed
	asked    map[*feed.Surety]units.Instant
	since    units.Instant // zero if nothing is in a hurry
	last     units.Instant
	seenAt   units.Instant // when the loop first ran with one wanted; since may be as old as its last turn
	keptAt   units.Instant // when a Control last came late, though the loop may have run meanwhile
}

func newWaiting() waiting {
	return waiting{sessions: map[session.ID]int{}, tasks: map[*agenda.Task]bool{}, partners: map[session.Address]bool{}, asked: map[*feed.Surety]units.Instant{}}
}

type call struct {
	session session.ID
	scope   scope
	run     func(now units.Instant)
}

// run makes as many calls as Advance would, and reports whether it came to the end. A long queue shows that Control
// is seldom to be had, so it then makes half: the queue would otherwise overflow, with the peers' acknowledgements in it.
// Calls that need a loop which has lost its core keep their order, and hold up no others.
func (w *waiting) run(now units.Instant, g *grip, between func(units.Instant) units.Instant) (_ units.Instant, caughtUp bool) {
	var kept []call
	var missed loopSet
	for left := max(tasksPerTurn, len(w.calls)/2); left > 0; {
		if now = between(now); len(w.calls) == 0 {
			break
		}
		c := w.calls[0]
		w.calls[0], w.calls = call{}, w.calls[1:]
		late := c.scope.touches() & missed
		if late == 0 {
			now, late = g.take(now, c.scope, false)
		}
		if missed |= late; late != 0 {
			kept = append(kept, c)
		} else {
			if w.sessions[c.session]--; w.sessions[c.session] <= 0 {
				delete(w.sessions, c.session)
			}
			c.run(now)
			left--
		}
		g.letGo(now)
	}
	caughtUp = len(w.calls) == 0
	if kept != nil {
		w.calls = append(kept, w.calls...)
	}
	return between(now), caughtUp
}

// later has f run in a Control of this loop that holds a scope, in its turn among a session's events if id is not zero.
func (r *Relay) later(id session.ID, s scope, f func(now units.Instant)) {
	if r.waiting.calls = append(r.waiting.calls, call{id, s, f}); id != 0 {
		r.waiting.sessions[id]++
	}
	r.wantControl()
}

func (r *Relay) wantControl() {
	if r.waiting.since == 0 {
		r.waiting.since = max(r.lag.now, 1)
	}
}

// postpones reports whether a task must stop short of the machine and a scope. It is then run again with them.
func (r *Relay) postpones(t *agenda.Task, s scope) bool {
	if r.holds(s) {
		return false
	}
	if !r.waiting.tasks[t] {
		r.waiting.tasks[t] = true
		r.later(0, s, func(now units.Instant) {
			delete(r.waiting.tasks, t)
			r.agenda.Run(now, t)
		})
	}
	return true
}

// park has a task that is due run in Control, unless it is set anew before then. It holds all loops, unless its Note is a scope.
func (r *Relay) park(t *agenda.Task) {
	const parked = units.Never - 1
	s, narrow := t.Note.(scope)
	if !narrow {
		s = allLoops
	}
	r.agenda.Set(t, parked)
	r.later(0, s, func(now units.Instant) {
		if t.DueBy(now) || t.DueBy(parked) && !t.DueBy(parked-1) {
			r.agenda.Run(now, t)
		}
	})
}

// ControlDue implements session.Loop.
func (r *Relay) ControlDue() units.Instant {
	if r.waiting.since == 0 {
		return units.Never
	}
	return max(r.waiting.since, r.waiting.last.Add(controlGap))
}

// Control implements session.Loop.
func (r *Relay) Control(now units.Instant, f func(now units.Instant)) {
	r.noteForOthers(now)
	r.grip.controller = r
	r.grip.add(now, r)
	if f == nil {
		r.catchUp(now)
	} else {
		f(now)
	}
	r.grip.letGo(now)
	if r.several {
		r.published.update(now, r.machine)
		r.nudgeFirst(f != nil)
	}
	r.held, r.grip = false, grip{late: r.grip.late}
}

// HoldAll implements session.Loop.
func (r *Relay) HoldAll() bool {
	_, missed := r.grip.take(r.lag.now, allLoops, false)
	return missed == 0
}

// nudgeFirst follows a Control, after which the cluster may have something new to say.
func (r *Relay) nudgeFirst(errand bool) {
	switch first := r.first(); {
	case r == first && errand:
		r.wantControl()
	case r != first && !r.nudged:
		r.nudged = true
		r.config.Post(first.index, func(units.Instant) { first.wantControl() })
	}
}

// catchUp does what has waited.
func (r *Relay) catchUp(now units.Instant) {
	w := &r.waiting
	if w.seenAt != 0 && now.Sub(max(w.seenAt, r.ControlDue())) >= stall {
		w.keptAt = now
	}
	now, caughtUp := w.run(now, &r.grip, r.closeCondemned)
	for _, relay := range slices.Sorted(maps.Keys(w.partners)) { // renews the sessions to the relays on which its viewers stand by
		r.neighbour(now, relay)
	}
	clear(w.partners)
	if r == r.first() && (caughtUp || now.Sub(max(w.since, r.machineRan)) >= longestMute) {
		r.machineDue, r.machineRan, r.nudged = r.advanceMachine(now), now, false
	}
	if caughtUp {
		w.since, w.seenAt, w.last = 0, 0, now
	}
	if len(w.calls)+len(r.condemned) > 0 {
		r.wantControl()
	}
}

// askSurety is feed.Surety.Ask, from any loop.
func (r *Relay) askSurety(now units.Instant, s *feed.Surety) {
	asked := r.waiting.asked
	if r.holds(r.first()) {
		s.Ask(now)
	} else if now.Sub(asked[s]) >= askAgain {
		maps.DeleteFunc(asked, func(_ *feed.Surety, at units.Instant) bool { return now.Sub(at) >= askAgain })
		asked[s] = now
		r.pass(now, r.first(), ownLoop, s.Ask)
	}
}
