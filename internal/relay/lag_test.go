package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestAFeedIsToldOfEveryLateWriteSinceItLastRan(t *testing.T) {
	var r Relay
	var told []span
	tell := func(from, until units.Instant) { told = append(told, span{from, until}) }
	for _, s := range []span{{10, 16}, {14, 18}, {30, 36}, {50, 56}} {
		r.Delayed(s.from, s.until)
	}
	seen := r.lag.missed(0, tell)
	if want := []span{{10, 18}, {30, 36}}; !slices.Equal(told, want) || r.lag.from != 50 {
		t.Errorf("told of %v before the newest, want %v", told, want)
	}
	if told = nil; r.lag.missed(seen, tell) != seen || told != nil {
		t.Errorf("told again of %v", told)
	}
	for at := units.Instant(100); at < 1100; at += 10 {
		r.Delayed(at, at+6)
	}
	if r.lag.missed(seen, tell); len(told) != len(r.lag.writes)-1 || told[len(told)-1].from != 1080 {
		t.Errorf("after a long sleep, told of %v", told)
	}
}

func TestWritesThatEachTrailALittleDoNotAddUpToAStall(t *testing.T) {
	var r Relay
	at := units.Instant(time.Hour)
	for range 10 {
		r.Delayed(at, at.Add(6*ms))
		at = at.Add(5 * ms)
	}
	if r.lag.held {
		t.Error("probes would be stopped at every frame of a crowd's")
	}
	if r.Delayed(at.Add(-stall), at); !r.lag.held {
		t.Error("a stall among them went unnoticed")
	}
}
