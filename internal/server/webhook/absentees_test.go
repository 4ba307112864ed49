package webhook

import (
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
