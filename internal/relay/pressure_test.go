package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// spreadAfter has a relay work so much for a time, and returns the span over which its clients then dial their standbys.
func (b *bench) spreadAfter(d time.Duration, work session.Work) time.Duration {
	for range d / (100 * ms) {
		b.run(100 * ms)
		b.hear(next, 100)
		b.hear(third, 100)
		b.Worked(b.now, work)
	}
	return time.Duration(b.camera(b.now, "cam").spreadMs()) * ms
}

func TestStandbysTakeTurnsOnlyForAsLongAsTheirHandshakesNeed(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		cores int
		work  session.Work
		want  time.Duration
	}{
		{"a relay that is not busy names no span", 8, session.Work{Loop: 0.2, Cores: 0.4}, 0},
		{"a busy loop beside idle cores needs the least", 8, session.Work{Loop: 0.4, Cores: 0.7}, leastSpread},
		{"the same video on two cores needs more", 2, session.Work{Loop: 0.4, Cores: 0.7}, standbySpread / 2},
		{"a relay with one core has none idle", 1, session.Work{Loop: 0.35, Cores: 0.35}, standbySpread},
		{"and so does a loop that is nearly full, which has its part in each", 8, session.Work{Loop: 0.8, Cores: 1.3}, standbySpread},
	} {
		b := newBench(1000)
		b.config.Cores = tc.cores
		if got := b.spreadAfter(5*time.Second, tc.work); got != tc.want {
			t.Errorf("%s: the span is %v, not %v", tc.rule, got, tc.want)
		}
	}
}

func TestTheSpanOfTurnsGrowsAtOnceAndShrinksAfterAWhile(t *testing.T) {
	b, light, heavy := newBench(1000), session.Work{Loop: 0.4, Cores: 0.7}, session.Work{Loop: 1, Cores: 2}
	b.config.Cores = 8
	b.spreadAfter(5*time.Second, light)
	if got := b.spreadAfter(1500*ms, heavy); got != standbySpread {
		t.Errorf("1.5 s after it filled, the span is %v", got)
	}
	if got := b.spreadAfter(busyFor/2, light); got != standbySpread {
		t.Errorf("in a lull it is %v", got)
	}
	if got := b.spreadAfter(busyFor, light); got != leastSpread {
		t.Errorf("long after, it is %v", got)
	}
}

func TestALoopBesideIdleCoresIsWaryOnlyWhileTheStandbysAreDialled(t *testing.T) {
	b := newBench(1000)
	b.config.Cores = 8
	work := session.Work{Loop: 0.62, Cores: 0.8}
	spread, o := b.spreadAfter(5*time.Second, work), &b.strain.overload
	o.influxAt = b.now
	if b.spreadAfter(spread, work); !o.wary(b.now) {
		t.Errorf("it is not wary within the %v of their turns", spread)
	}
	if b.spreadAfter(waryAfter+100*ms, work); o.wary(b.now) || spread > standbySpread/4 {
		t.Errorf("it is wary long after the %v of their turns", spread)
	}
}
