package webhook

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

var cutAt = time.Unix(1e9, 0)

// refusedForAMinute returns the Attendance of a judge, a minute after cutAt.
func refusedForAMinute(t *testing.T) (a *Attendance, now time.Time) {
	for a, now = new(Attendance), cutAt; now.Sub(cutAt) < time.Minute; now = now.Add(time.Second) {
		if a.Next(now, Roll{Absent: Runs{"far": 1}}) {
			t.Fatal("it is lost while it is absent")
		}
	}
	return a, now
}

func TestARelayThatRefusedConnectionsMayHaveRunUnlessItsDiskSaysOtherwise(t *testing.T) {
	back := func(ended time.Duration) Roll {
		return Roll{Answered: Runs{"far": 2}, Ended: map[session.Address]time.Time{"far": cutAt.Add(ended)}}
	}
	for rule, tc := range map[string]struct {
		then Roll
		lost bool
	}{
		"it is heard again":        {Roll{Answered: Runs{"far": 1}}, false},
		"it had died":              {back(-time.Second), false},
		"it ran on":                {back(30 * time.Second), true},
		"it is back from a backup": {back(-time.Minute), true},
		"it is back with no disk":  {Roll{Answered: Runs{"far": 2}}, true},
		"it is removed":            {Roll{}, true},
	} {
		a, now := refusedForAMinute(t)
		if lost, again := a.Next(now, tc.then), a.Next(now.Add(time.Second), tc.then); lost != tc.lost || again {
			t.Errorf("%s: lost = %v, and then %v", rule, lost, again)
		}
	}
}

func TestAJudgeThatRestartsIsToldWhoWasAbsent(t *testing.T) {
	judge, now := refusedForAMinute(t)
	var follower, restarted Attendance
	follower.Take(now, Word{"first", 1, true, judge.Tell(now)})
	follower.Take(now, Word{"first", 2, false, restarted.Tell(now)})
	restarted.Take(now, Word{"second", 1, false, follower.Tell(now)})
	if !restarted.Next(now.Add(5*time.Second), Roll{}) {
		t.Error("it misses a removal that came meanwhile")
	}
	if follower.Take(now, Word{"first", 2, true, restarted.Tell(now)}); follower.Next(now.Add(time.Second), Roll{}) {
		t.Error("the next judge finds the same loss again")
	}
}

func TestARelayThatWasPausedHasHeardNobodyMeanwhile(t *testing.T) {
	for run, want := range map[uint64]bool{1: false, 2: true} {
		var a Attendance
		a.Next(cutAt, Roll{Answered: Runs{"far": 1}})
		if lost := a.Next(cutAt.Add(time.Minute), Roll{Answered: Runs{"far": run}}); lost != want {
			t.Errorf("with run %d, lost = %v", run, lost)
		}
		var follower Attendance
		follower.Take(cutAt, Word{From: "far", Run: 1, Judges: true})
		woken := func() bool { return follower.Take(cutAt.Add(time.Minute), Word{From: "far", Run: run}) }
		if lost := woken(); lost != want || woken() {
			t.Errorf("with run %d, a follower has lost = %v, or has it twice", run, lost)
		}
	}
}

func TestADoubtOutlivesItsJudge(t *testing.T) {
	first, second := NewLedger(1), NewLedger(2)
	for _, l := range []*Ledger{first, second} {
		l.Merge(Event{ID: "a", Type: Up, At: 1, Data: Data{Camera: "live"}})
	}
	copied := first.Changes(Cursor{}).Next
	first.Doubt(cutAt)
	second.Merge(first.Changes(copied).Events...)
	if said := new(Judge).Consider(cutAt, Round{Began: cutAt, Sightings: []Sighting{{Camera: "live", State: Up}}}, second.Last()); len(said) != 1 {
		t.Errorf("the next says %v", said)
	}
}

func TestADiskSaysWhenItsRelayLastRan(t *testing.T) {
	dir := t.TempDir()
	restart := func() (*File, time.Duration) {
		f := NewFile(dir, NewLedger(1))
		if err := f.Load(); err != nil {
			t.Fatal(err)
		}
		return f, time.Duration(f.ledger.EndedMs(time.Now().Add(time.Hour))) * time.Millisecond
	}
	f, ago := restart()
	if f.Save() != nil || os.Chtimes(filepath.Join(dir, pulseName), cutAt, cutAt) != nil || f.Save() != nil || ago != 0 {
		t.Fatalf("an empty one cannot be saved to, or says %v ago", ago)
	}
	if _, ago = restart(); ago.Round(time.Hour) != time.Hour {
		t.Errorf("an hour later it says %v ago", ago)
	}
}
