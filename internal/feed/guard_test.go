package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

func TestAProofCarriesThePathsLossesRoughly(t *testing.T) {
	old, next := guard{losses: losses{packets: 5000, runs: 50, lost: 100}}, guard{}
	rest := next.resume(old.save([]byte("link")))
	if runs, burst := next.runs/next.packets, next.lost/next.runs; string(rest) != "link" || runs < 0.007 || runs > 0.014 || burst != 2 {
		t.Errorf("1%% in twos came back as %.2f%% in runs of %.1f, after %q", 100*runs, burst, rest)
	}
}

func TestAPacketThatLeavesTooLateForARepairEarnsParity(t *testing.T) {
	const now, ms = units.Instant(time.Hour), time.Millisecond
	f := Feed{guard: guard{belated: belatedShare}}
	f.gauge.RTT = 110 * ms
	for age, want := range map[time.Duration]float64{90 * ms: 0, 190 * ms: belatedShare} {
		if got := f.parityIfBelated(now, &media.Packet{Captured: now.Add(-age)}); got != want {
			t.Errorf("a packet %v old earned %v, want %v", age, got, want)
		}
	}
}

func TestOnlyChanceLossesEarnThatParity(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		rule   string
		change func(*Feed)
		want   bool
	}{
		{"a lossy path with time for a repair", func(*Feed) {}, true},
		{"one that has lost nothing", func(f *Feed) { f.guard.runs = 0 }, false},
		{"one too long for any has a plan of its own", func(f *Feed) { f.gauge.RTT = 200 * ms }, false},
		{"CoDel would only drop more", func(f *Feed) { f.decision.Even = true }, false},
		{"and so would a crowd's queue", func(f *Feed) { f.decision.Shared = true }, false},
	} {
		var f Feed
		f.guard.runs, f.gauge.RTT, f.view.Room = 3, 110*ms, 220*ms
		if tc.change(&f); f.reliesOnRepairs() != tc.want {
			t.Errorf("%s: reliesOnRepairs = %v", tc.rule, !tc.want)
		}
	}
}
