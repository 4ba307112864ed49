package modem

import (
	"net/http"
	"net/http/httptest"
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
		{"but not for long, since it may have met a paused relay", func(dead, other *Modem) { dead.won(ago(11)); other.Metered = true }, false},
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

func TestAnyAnswerOfARelaySpeaksForItsModem(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for _, isRelays := range []bool{true, false} {
		s := Set{{Name: "127.0.0.1"}}
		client := http.Client{Transport: s.Witness(&http.Transport{DialContext: s.Dial}, func(*http.Response) bool { return isRelays })}
		response, err := client.Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if client.CloseIdleConnections(); s[0].record.inDoubt(time.Now().Add(time.Minute)) == isRelays {
			t.Errorf("after an answer that is a relay's (%v), its record is %+v", isRelays, s[0].record)
		}
	}
}
