package webhook

import (
	"cmp"
	"maps"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that is cut off judges for itself, and may reach the receiver. What it said is corrected once its Ledger is merged.
// If it stops first, nobody may ever know what that was, so every camera's state is said again.

// judgesAloneAfter is less than the least time in which such a relay sends an Event.
const judgesAloneAfter = 4 * time.Second

// Runs has the run of some relays' Ledgers.
type Runs map[session.Address]uint64

// Absentees is the relays that a judge does not hear. The zero value has none.
type Absentees map[session.Address]absentee

type absentee struct {
	run         uint64
	since, till time.Time
}

// Next returns them after a Round, given the last run of each that is still so, and the present one of each that answered.
// lost says that the Ledger of one may have ended unmerged.
func (as Absentees) Next(now time.Time, absent, answered Runs) (next Absentees, lost bool) {
	next = Absentees{}
	for relay, run := range absent {
		next[relay] = absentee{run, now, now}
	}
	for relay, a := range as {
		if _, still := absent[relay]; still {
			next[relay] = absentee{a.run, a.since, now}
		} else if run, back := answered[relay]; a.till.Sub(a.since) >= judgesAloneAfter && (!back || run != a.run) {
			lost = true
		}
	}
	return next, lost
}

// Ended takes a relay's word for when its last process ended. If that is when it fell silent, it said nothing alone.
// A backup, or a process that ran on beyond a cut, gives another time.
func (as Absentees) Ended(relay session.Address, at time.Time) {
	if at.Sub(as[relay].since).Abs() < judgesAloneAfter {
		delete(as, relay)
	}
}

// Absence is one of them, as it is told to the relays that may have to judge next.
type Absence struct {
	Relay session.Address `json:"relay"`
	Run   uint64          `json:"run"`
	ForMs int64           `json:"for_ms"`
}

// Tell returns them all.
func (as Absentees) Tell(now time.Time) (all []Absence) {
	for relay, a := range as {
		all = append(all, Absence{relay, a.run, now.Sub(a.since).Milliseconds()})
	}
	return all
}

// With returns them with those that another relay has told of. The longer absence holds.
func (as Absentees) With(now time.Time, told []Absence) Absentees {
	all := Absentees{}
	maps.Copy(all, as)
	for _, t := range told {
		since := now.Add(-time.Duration(t.ForMs) * time.Millisecond)
		if a, known := all[t.Relay]; !known || since.Before(a.since) {
			all[t.Relay] = absentee{t.Run, since, now}
		}
	}
	return all
}

// Run returns the Ledger's.
func (l *Ledger) Run() uint64 { return l.run }

// EndedMs returns how long ago the relay's last process ended, or zero if its disk does not say.
func (l *Ledger) EndedMs(now time.Time) int64 {
	return now.UnixMilli() - cmp.Or(l.lastRan.Load(), now.UnixMilli())
}

// Doubt marks each camera's last Event. Whichever relay judges next says its state again, once Rounds have shown what that is now.
func (l *Ledger) Doubt(now time.Time) {
	for _, e := range l.Last() {
		e.Doubted = now.UnixMilli()
		l.Merge(e)
	}
}
