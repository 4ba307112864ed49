package modem

import (
	"testing"
	"time"
)

func TestAModemThatOnlyAcceptsConnectionsDoesNotKeepWinning(t *testing.T) {
	now := time.Now()
	ago := func(seconds time.Duration) time.Time { return now.Add(-seconds * time.Second) }
	for _, tc := range []struct {
		rule    string
		history func(dead, other *Modem)
		behind  bool
	}{
		{"at first they start together", func(_, _ *Modem) {}, false},
		{"and while an answer may yet come", func(dead, _ *Modem) { dead.won(now) }, false},
		{"one that a relay answers by UDP goes first", func(_, other *Modem) { other.Heard() }, true},
		{"a win that brought no answer counts against it", func(dead, _ *Modem) { dead.won(ago(2)) }, true},
		{"even beside a metered one", func(dead, other *Modem) { dead.won(ago(2)); other.Metered = true }, true},
		{"until a relay answers", func(dead, other *Modem) { dead.won(ago(2)); dead.Heard(); other.Heard() }, false},
		{"with no answer by either, they take turns", func(dead, other *Modem) { other.won(ago(9)); dead.won(ago(5)) }, true},
	} {
		s := Set{{}, {}}
		tc.history(s[0], s[1])
		if waits := s.waits(now); waits[0] > waits[1] != tc.behind || waits[1] > headStart {
			t.Errorf("%s: they wait %v", tc.rule, waits)
		}
	}
}
