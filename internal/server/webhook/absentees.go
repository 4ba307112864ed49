package webhook

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that is cut off judges for itself, and may reach the receiver. What it said is corrected once its Ledger is merged.
// If it stops first, nobody may ever know what that was, so every camera's state is said again.

// judgesAloneAfter is less than the least time in which such a relay sends an Event.
const judgesAloneAfter = 4 * time.Second

// Runs has the run of some relays' Ledgers.
type Runs map[session.Address]uint64

// Absentees is the relays that a judge does not hear, and that may be running. The zero value has none.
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

// SayAgain has the Judge treat each camera's last Event as Recalled. So its state is said again, once Rounds have shown what that is now.
func (j *Judge) SayAgain(now time.Time, last map[string]Event) {
	j.doubted = map[string]Event{}
	for camera, e := range last {
		e.Recalled = uint64(now.UnixMilli())
		j.doubted[camera] = e
	}
}

// Owes reports whether some state has yet to be said again. No other Judge knows of that.
func (j *Judge) Owes() bool { return len(j.doubted) > 0 }

// recallDoubted marks those in last that no later Event has followed.
func (j *Judge) recallDoubted(last map[string]Event) {
	for camera, doubted := range j.doubted {
		if e := last[camera]; e.ID == doubted.ID {
			e.Recalled = doubted.Recalled
			last[camera] = e
		} else {
			delete(j.doubted, camera)
		}
	}
}
