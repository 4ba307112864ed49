package webhook

import (
	"maps"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Roll is who answered a Round. A relay that is removed, or has said goodbye and refuses connections, is not in it.
type Roll struct {
	Answered Runs
	// Absent has the rest, as they were last heard. Silent has those of them that do not refuse connections.
	Absent, Silent Runs
	// Ended has the word of some that answered, as for Absentees.Ended.
	Ended map[session.Address]time.Time
}

// Attendance finds out when a Ledger is lost. The zero value is ready, and any goroutine may use it.
type Attendance struct {
	mu sync.Mutex
	// A firewall may refuse connections for a relay that runs, so one that refuses is absent too.
	// But a silent one that begins to refuse has most likely ended, and may never be back or be removed.
	absent, silent Absentees
	last           Runs // of all in the last Roll, or of the judge that it follows
	lastAt         time.Time
}

// Next takes a judge's Roll, and reports whether some Ledger may have ended unmerged.
func (a *Attendance) Next(now time.Time, r Roll) (lost bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last != nil && now.Sub(a.lastAt) > longestBreak { // this relay was paused, and the others judged without it
		a.absent, _ = a.absent.Next(a.lastAt, a.last, nil)
		a.absent, _ = a.absent.Next(now, a.last, nil)
	}
	a.last, a.lastAt = Runs{}, now
	maps.Copy(a.last, r.Answered)
	maps.Copy(a.last, r.Absent)
	for relay, at := range r.Ended {
		a.absent.Ended(relay, at)
		a.silent.Ended(relay, at)
	}
	var ended bool
	a.absent, lost = a.absent.Next(now, r.Absent, r.Answered)
	a.silent, ended = a.silent.Next(now, r.Silent, r.Answered)
	return lost || ended
}

// Tell returns who is absent.
func (a *Attendance) Tell(now time.Time) []Absence {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.absent.Tell(now)
}

// Word is what a relay that does not judge hears from another.
type Word struct {
	From   session.Address
	Run    uint64
	Judges bool // its word of who is Absent then replaces any other
	Absent []Absence
}

// Take reports whether the relay that was last followed is back as another process, after a time in which it may have said anything.
func (a *Attendance) Take(now time.Time, w Word) (lost bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	run, followed := a.last[w.From]
	if lost = followed && run != w.Run && now.Sub(a.lastAt) > longestBreak; followed {
		a.last[w.From], a.lastAt = w.Run, now
	}
	if w.Judges {
		a.absent, a.silent, a.last, a.lastAt = nil, nil, Runs{w.From: w.Run}, now
	}
	a.absent = a.absent.With(now, w.Absent)
	return lost
}
