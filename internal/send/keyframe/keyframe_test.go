package keyframe

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	start = units.Instant(time.Hour)
	ms    = time.Millisecond
	rate  = 300 * units.Kbps
	small = units.Bytes(3000)
)

func TestWhenTheNextMayBeAskedFor(t *testing.T) {
	for _, tc := range []struct {
		rule string
		seen []time.Duration
		size units.Bytes
		need Need
		want time.Duration
	}{
		{"the first is asked for at once", nil, small, Wanted, 0},
		{"an urgent one waits out the span in which Chromium would discard it", []time.Duration{0}, small, Urgent, 330 * ms},
		{"one that replaces a keyframe that came late waits half as long", []time.Duration{0}, small, Again, 165 * ms},
		{"only one is had on credit", []time.Duration{0, 330 * ms}, small, Urgent, 660 * ms},
		{"then they come at the ration's pace", []time.Duration{0, 330 * ms, 660 * ms}, small, Urgent, 1250 * ms},
		{"one that can wait leaves room for those that cannot", []time.Duration{0}, small, Wanted, time.Second},
		{"large ones keep further apart", []time.Duration{0}, 9000, Urgent, 600 * ms},
		{"an encoder's own burst is not held against viewers for long", []time.Duration{0, ms, 2 * ms, 3 * ms, 4 * ms, 5 * ms}, small, Urgent, 630 * ms},
	} {
		var r Ration
		for _, at := range tc.seen {
			r.Seen(start.Add(at), tc.size, rate)
		}
		var got time.Duration
		if ask, next := r.Ask(start, tc.need); !ask {
			got = next.Sub(start)
		}
		if got != tc.want {
			t.Errorf("%s: asked after %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestARequestIsRepeatedUntilAKeyframeComes(t *testing.T) {
	var r Ration
	_, again := r.Ask(start, Urgent)
	if ask, _ := r.Ask(again-1, Urgent); ask {
		t.Error("asked again while the answer could be on its way")
	}
	if ask, _ := r.Ask(again, Urgent); !ask {
		t.Error("did not ask again")
	}
	if ask, next := r.Ask(again.Add(time.Hour), None); ask || next != units.Never {
		t.Error("asked with no need")
	}
}

func TestNoFiveSecondsHoldMoreThanTen(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		period := time.Duration(600+random.IntN(10_000)) * ms
		var r Ration
		made := []units.Instant{0}
		need := Urgent
		for now := start; now < start.Add(time.Minute); now = now.Add(5 * ms) {
			if random.IntN(400) == 0 {
				need = Need(random.IntN(4))
			}
			if ask, _ := r.Ask(now, need); ask || now.Sub(made[len(made)-1]) >= period {
				r.Seen(now, small, rate)
				made = append(made, now)
			}
		}
		for i := 11; i < len(made); i++ {
			if span := made[i].Sub(made[i-10]); span <= 5*time.Second {
				t.Fatalf("seed %d: eleven keyframes in %v", seed, span)
			}
		}
	}
}

// An encoder that is short of CPU heeds requests late, and so may heed one twice.
func TestASlowEncoderKeepsToTheBudgetToo(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var r Ration
		var made, coming []units.Instant
		for now := start; now < start.Add(time.Minute); now = now.Add(5 * ms) {
			for ; len(coming) > 0 && coming[0] <= now; coming = coming[1:] {
				r.Seen(now, small, rate)
				made = append(made, now)
			}
			if ask, _ := r.Ask(now, Urgent); ask {
				coming = append(coming, now.Add(time.Duration(random.IntN(2))*400*ms))
			}
		}
		for i := budget; i < len(made); i++ {
			if span := made[i].Sub(made[i-budget]); span < window {
				t.Fatalf("seed %d: eleven keyframes in %v", seed, span)
			}
		}
	}
}
