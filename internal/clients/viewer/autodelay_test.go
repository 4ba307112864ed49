package viewer

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestWhenAPictureIsDelayedAndWhenItIsLiveAgain(t *testing.T) {
	type spell struct {
		sight   sight
		seconds float64
	}
	for _, c := range []struct {
		rule    string
		spells  []spell
		times   int
		changes int
	}{
		{"a short stop changes nothing", []spell{{late, 1.2}, {timely, 30}}, 10, 0},
		{"nor does an outage", []spell{{unknown, 60}}, 1, 0},
		{"nor a picture that is dark a sixth of the time", []spell{{late, 1}, {timely, 5}}, 50, 0},
		{"one that is dark for a third is delayed, and stays so", []spell{{late, 1}, {timely, 2}}, 50, 1},
		{"distance is not waited for", []spell{{hopeless, 0.6}}, 1, 1},
		{"it returns after ten good seconds", []spell{{late, 3}, {timely, 10.5}}, 1, 2},
		{"and no sooner", []spell{{late, 3}, {timely, 9}}, 20, 1},
		{"an outage is no good time", []spell{{late, 3}, {unknown, 60}}, 1, 1},
		{"a link that is good for 15 s at a time is tried once", []spell{{late, 5}, {timely, 15}}, 50, 3},
		{"one that is good for minutes is live each time", []spell{{late, 5}, {timely, 120}}, 5, 10},
	} {
		a, now, changes := autoDelay{grace: time.Second}, units.Instant(time.Hour), 0
		for range c.times {
			for _, s := range c.spells {
				for end := now.Add(time.Duration(s.seconds * float64(time.Second))); now < end; now = now.Add(50 * time.Millisecond) {
					before := a.delayed
					a.see(now, s.sight)
					if a.delayed != before {
						changes++
					}
				}
			}
		}
		if changes != c.changes {
			t.Errorf("%s: it changed %d times, want %d", c.rule, changes, c.changes)
		}
	}
}
