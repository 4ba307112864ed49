package control

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// LeastStep is more than stamps are rounded by, or read early.
	LeastStep = 10 * time.Millisecond
	// coarsest is the most that a browser may round its clock by.
	coarsest = 100 * time.Millisecond
	// unsettled is how long a far end whose clock runs again may go on sending what it stamped before.
	unsettled = 1500 * time.Millisecond
)

// Step finds that the clock at one end of a session has stood still, as a virtual machine's
// does while it is paused. The camera's ran on, so every bound that it carried is too low.
//
// A Pong was stamped between its Ping's leaving and its own arrival, which brackets the far
// clock's lead over ours. One that falls outside the bracket shows a step, and whose it was.
//
// A step that is shorter than the round trip stays within it, and moves both of its ends alike. So does
// a delay that goes from one direction to the other, but to take that for a step only makes frames seem older.
// The zero Step is ready to use.
type Step struct {
	least, most Stamp         // the lead, which wraps as stamps do
	heard       units.Instant // when the last Pong came
	// jitter is how much Pings have lately been delayed on their way.
	jitter time.Duration
	// Pongs have come sooner by gained, since a little before gainedAt.
	gained   time.Duration
	gainedAt units.Instant
	// Pongs to Pings from before trusted may tell the time by a clock that was behind.
	trusted units.Instant
	// Our own clock was last read at read, and has never moved by less than tick.
	read units.Instant
	tick time.Duration
}

// Read takes a reading of our own clock. An end whose clock may be rounded passes on all that it has,
// or each Pong that came late in a tick would pass for a step, and no later one be believed.
func (s *Step) Read(now units.Instant) {
	if moved := now.Sub(s.read); moved > 0 {
		s.tick = min(moved, cmp.Or(s.tick, coarsest))
	}
	s.read = now
}

// Check takes a Pong before k hears it. It raises k's bound by what a step may have
// taken from it, and strips the Pong of its clock if that is not to be believed.
// It reports whether it was our own clock that stood still.
func (s *Step) Check(arrived units.Instant, pong *Pong, k *Timekeeper) (ours bool) {
	asked, ok := pong.Echo.Instant(arrived)
	if !ok || pong.Sent == 0 {
		return false
	}
	if pong.Deferred() {
		pong.HasClock = pong.HasClock && asked > s.trusted
		return false
	}
	// A relay's answer does not rest on its clock. A camera's does.
	restsOnIt := pong.HasClock && pong.Since == 0 && pong.From == 0
	least, most := pong.Sent-StampAt(arrived), pong.Sent-pong.Echo
	if s.tick > LeastStep { // the Pong may have come that much later than it seems
		least -= Stamp(s.tick / time.Millisecond)
	}
	drift := Stamp(1 + max(0, arrived.Sub(s.heard))/100/time.Millisecond) // more than any clock's
	s.least, s.most = s.least-drift, s.most+drift
	sooner, later, visible := least.since(s.least), most.since(s.most), LeastStep+drift.since(0)+2*s.jitter+s.tick
	if arrived.Sub(s.gainedAt) > unsettled {
		s.gained = 0
	}
	if s.heard != 0 && sooner > LeastStep { // a Ping that was under way during a step shows only this half of it
		s.gained, s.gainedAt = s.gained+sooner, arrived
	}
	switch {
	case s.heard == 0:
	case least.since(s.most) > LeastStep:
		k.Raise(arrived, most.since(s.least))
		s.trusted, ours = max(s.trusted, arrived), true
	case s.least.since(most) > LeastStep:
		if !restsOnIt {
			break
		}
		if asked > s.trusted { // the Pongs before this one may have hidden part of the step in the bracket
			k.Raise(arrived, max(0, s.most.since(s.least))+LeastStep)
		}
		s.trusted = arrived.Add(unsettled)
	case later > visible && s.gained > max(0, later-LeastStep):
		k.Raise(arrived, later+2*LeastStep)
		s.trusted, s.gained, ours = max(s.trusted, arrived), 0, true
	case -later > visible && -sooner > LeastStep && k.Known():
		if restsOnIt {
			s.trusted = arrived.Add(unsettled)
		}
	default:
		s.jitter = max(later, s.jitter-s.jitter/8)
		if s.least.since(least) > 0 {
			least = s.least
		}
		if most.since(s.most) > 0 {
			most = s.most
		}
	}
	s.least, s.most, s.heard = least, most, arrived
	pong.HasClock = pong.HasClock && asked > s.trusted
	return ours
}

func (s Stamp) since(t Stamp) time.Duration { return time.Duration(int32(s-t)) * time.Millisecond }
