package scavenge

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestATransferTakesOnlyWhatTheVideoLeaves(t *testing.T) {
	const kbps = units.Kbps
	thin, unknown := Room{Sure: 150 * kbps, Most: 150 * kbps}, Room{Most: Fastest}
	var p Pacer
	now := units.Instant(time.Hour)
	for _, step := range []struct {
		rule        string
		room        Room
		lasts       time.Duration
		least, most units.Bitrate // on the wire
	}{
		{"room that is known is taken at once", thin, 2 * time.Second, 140 * kbps, 150 * kbps},
		{"a keyframe or a probe has the link to itself", Room{Sure: thin.Sure, Most: thin.Most, Needed: true}, 3 * time.Second, 1, 12 * kbps},
		{"which costs nothing afterwards", thin, time.Second, 135 * kbps, 160 * kbps},
		{"congestion stops it", Room{Sure: thin.Sure, Most: thin.Most, Congested: true}, time.Second, 0, 21 * kbps},
		{"and it comes back slowly", thin, time.Second, 50 * kbps, 120 * kbps},
		{"a sudden fall in the room may be its own doing", Room{}, 5 * time.Second, 100 * kbps, 115 * kbps},
		{"but that is not believed for long", Room{}, 6 * time.Second, 80 * kbps, 100 * kbps},
		{"a full link still has a trickle", Room{}, 10 * time.Second, 6 * kbps, 10 * kbps},
		{"with no known limit it grows", unknown, 30 * time.Second, 1000 * kbps, Fastest},
		{"but not without end", unknown, time.Second, Fastest * 9 / 10, Fastest * 101 / 100},
	} {
		var sent units.Bytes
		for end := now.Add(step.lasts); now < end; {
			n, wait := p.Take(now, step.room, segment)
			if now = now.Add(wait + time.Microsecond); n > 0 {
				sent += n + overhead
			}
		}
		if rate := sent.Over(step.lasts); rate < step.least || rate > step.most {
			t.Errorf("%s: %v, want %v to %v", step.rule, rate, step.least, step.most)
		}
	}
}
