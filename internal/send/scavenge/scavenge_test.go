package scavenge

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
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

func TestWhatALinkHasToSpare(t *testing.T) {
	const kbps, ms = units.Kbps, time.Millisecond
	for _, tc := range []struct {
		rule            string
		link            Link
		queue, standing time.Duration
		want            Room
	}{
		{"a limit leaves a margin", Link{Proved: 500 * kbps, Limit: 500 * kbps}, 0, 0, Room{Sure: 150 * kbps, Most: 150 * kbps}},
		{"with none, only what was proved is sure", Link{Proved: 500 * kbps}, 0, 0, Room{Sure: 150 * kbps, Most: Fastest}},
		{"a link that just fits has nothing", Link{Proved: 330 * kbps, Limit: 330 * kbps}, 0, 0, Room{}},
		{"a limit that the video refutes is tried gently", Link{Proved: 300 * kbps, Limit: 300 * kbps}, 0, 0, Room{Most: cautious}},
		{"video that waits at the sender goes first", Link{Backlog: 50 * ms}, 0, 0, Room{Most: Fastest, Needed: true}},
		{"as does video that waits on the way", Link{}, 40 * ms, 0, Room{Most: Fastest, Needed: true, Queued: true}},
		{"a queue that stands is congestion", Link{}, 40 * ms, 40 * ms, Room{Most: Fastest, Needed: true, Queued: true, Congested: true}},
	} {
		l := tc.link
		l.Video, l.Unheard, l.Gauge = 325*kbps, units.Never, &path.Gauge{Queue: tc.queue, Standing: tc.standing}
		if got := l.Room(units.Instant(time.Hour)); got != tc.want {
			t.Errorf("%s: %+v, want %+v", tc.rule, got, tc.want)
		}
	}
}
