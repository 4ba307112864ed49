package relay

import "github.com/steadycast/steadycast/internal/base/units"

// These keep one turn's sending short, so that the shell can read again.
const tasksPerTurn, packetsPerTurn = 256, 1000

// All that one Advance sends has the same now, and the shell drops what it cannot write within session.StaleAfter of that.
// On a slow or shared core a whole turn's sending takes longer. A loop that was catching up would drop the end of each,
// and have to send it again. So a busy one has the shell read the clock anew after each piece of a turn.
const tasksPerPiece, packetsPerPiece = 32, 128

// stint is one turn's sending: the tasks that were due when it began.
type stint struct {
	open   bool // it has paused after a piece
	began  units.Instant
	tasks  int   // that it may yet run
	enough int64 // the count of packets at which it ends
}

// runStint does the next piece of one, or all of it, and reports whether it is over.
func (r *Relay) runStint(now units.Instant) (over bool) {
	s, sent := &r.stint, &r.counts.Feeds.Packets
	if !s.open {
		*s = stint{began: now, tasks: tasksPerTurn, enough: *sent + packetsPerTurn}
	}
	lastTask, lastPacket := s.tasks-tasksPerPiece, *sent+packetsPerPiece
	for r.closeCondemned(now); s.tasks > 0 && *sent < s.enough && r.agenda.Next() <= s.began; r.closeCondemned(now) {
		if r.pressure.thrifty.on && (s.tasks <= lastTask || *sent >= lastPacket) {
			s.open = true
			return false
		}
		s.tasks--
		r.agenda.RunOne(now)
	}
	if now.Sub(s.began) >= stall { // the last of it has waited that long, though its writes were on time
		r.lag.note(s.began, now)
		r.stalled(s.began, now)
	}
	s.open = false
	return true
}
