package webhook

import (
	"slices"
	"testing"
	"time"
)

func TestALedgerIsLostIfItsRelayEndsWhileItMayBeJudgingAlone(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		silent time.Duration
		then   Runs
		want   bool
	}{
		{"it is heard again", time.Minute, Runs{"far": 1}, false},
		{"it is back as another process", time.Minute, Runs{"far": 2}, true},
		{"it is removed, or refuses connections", time.Minute, nil, true},
		{"it had no time to say anything", 2 * time.Second, Runs{"far": 2}, false},
	} {
		var as Absentees
		began, lost := time.Unix(1e9, 0), false
		for at := time.Duration(0); at <= tc.silent && !lost; at += time.Second {
			as, lost = as.Next(began.Add(at), Runs{"far": 1}, nil)
		}
		if lost {
			t.Errorf("%s: it is lost while it is silent", tc.rule)
		}
		if as, lost = as.Next(began.Add(tc.silent+time.Second), nil, tc.then); lost != tc.want || len(as) > 0 {
			t.Errorf("%s: lost = %v, and %v are absent", tc.rule, lost, as)
		}
	}
}

func TestAStateIsSaidAgainOnlyIfItStillHolds(t *testing.T) {
	var j Judge
	l, now := NewLedger(1), time.Unix(1e9, 0)
	l.Merge(Event{ID: "a", Type: Up, At: 1, Data: Data{Camera: "live"}}, Event{ID: "b", Type: Up, At: 1, Data: Data{Camera: "dead"}})
	l.Doubt(now)
	var said []string
	for range 20 {
		now = now.Add(time.Second)
		for _, e := range j.Consider(now, Round{Began: now, Sightings: []Sighting{{Camera: "live", State: Up}}}, l.Last()) {
			l.Merge(e)
			said = append(said, e.Data.Camera+" "+string(e.Type))
		}
	}
	if !slices.Equal(said, []string{"live camera.up", "dead camera.down"}) {
		t.Errorf("it said %v", said)
	}
}

func TestACameraThatALostRelayMayHaveCalledUpIsOwedAnEvent(t *testing.T) {
	for doubt, want := range map[string]Type{"": Down, "it does not answer": Unknown} {
		var j Judge
		l, now := NewLedger(1), time.Unix(1e9, 0)
		l.Merge(Event{ID: "a", Type: Down, At: 1, Data: Data{Camera: "drone"}})
		l.Doubt(now)
		for range 20 {
			now = now.Add(time.Second)
			l.Merge(j.Consider(now, Round{Began: now, Doubt: doubt}, l.Last())...)
		}
		if last := l.Last()["drone"]; last.ID == "a" || last.Type != want || last.Doubted != 0 {
			t.Errorf("with the doubt %q, the last event is %+v", doubt, last)
		}
	}
}

func TestACameraThatOnlyABackupCallsDownIsOwedAnEvent(t *testing.T) {
	var j Judge
	l, now := NewLedger(1), time.Unix(1e9, 0)
	l.Merge(Event{ID: "a", Type: Down, At: 1, Data: Data{Camera: "restored"}, Recalled: 1}, Event{ID: "b", Type: Down, At: 1, Data: Data{Camera: "known"}})
	for range 20 {
		now = now.Add(time.Second)
		l.Merge(j.Consider(now, Round{Began: now, Doubt: "it does not answer"}, l.Last())...)
	}
	if last := l.Last(); last["restored"].Type != Unknown || last["known"].ID != "b" {
		t.Errorf("the last events are %+v", last)
	}
}
