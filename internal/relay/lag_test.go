package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/send/feed"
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

// interrupted counts the probes that a feed would have ended.
type interrupted struct {
	*bwe.Policy
	times *int
}

func (i interrupted) Interrupt(units.Instant, units.Instant) { *i.times++ }

func TestReadingWhatCameDuringAStallEndsNoProbe(t *testing.T) {
	for _, tc := range []struct {
		rule            string
		stalled, unread time.Duration // the second follows the first
		load            float64
		ends            bool
	}{
		{"a relay that stood still sent nothing meanwhile", 40 * ms, 5 * ms, 0.2, false},
		{"but padding gives way to video that has little time to spare", 40 * ms, 5 * ms, 0.7, true},
		{"one that goes on sending after that, and does not read, may do harm", 40 * ms, feed.Unread, 0.2, true},
		{"and so may one that never stood still", 0, stall, 0.2, true},
	} {
		b, times := newBench(10), 0
		b.config.Policy = func(r *rand.Rand) feed.Policy { return interrupted{bwe.NewPolicy(r), &times} }
		b.robbed(3*time.Second, 0, tc.load, 100)
		id, _ := b.offer(insister)
		b.ping(id, 1, b.now)
		b.run(100 * ms)
		arrived, w := b.now, b.cameras["cam"].watchers[0]
		if b.run(tc.stalled); tc.stalled > 0 {
			b.Delayed(arrived, b.now)
			w.tellLag()
		}
		b.run(tc.unread)
		b.noteLag(b.now, arrived)
		if w.tellLag(); times > 0 != tc.ends {
			t.Errorf("%s: the probe was ended %d times", tc.rule, times)
		}
	}
}
