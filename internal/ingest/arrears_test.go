package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/testkit"
)

// sequel is an encoder that falls behind in one session, and after two seconds opens another.
type sequel struct {
	behind, then time.Duration // how old its frames are as they leave, in each
	lost         time.Duration // by its timestamps, all told, as the second begins
	counts       bool          // so it is they that are behind in the first, and not its frames
}

func (s sequel) open(t *testing.T) *browser {
	var camera media.Camera
	first := publish(t, &camera, 500)
	origin := first.encodings[0].origin
	first.run(5 * second)
	if e := first.encodings[0]; s.counts {
		e.size = 0
		first.run(s.behind)
		e.size, e.origin = 500, e.origin.Add(-s.behind)
	} else {
		first.encoding += s.behind
	}
	first.run(s.behind + 5*second)

	b := publish(t, &camera, 600)
	b.now, b.read = first.now.Add(2*second), first.read
	b.Inherit(first.now, first.Arrears(first.now))
	b.lose = func(int) bool { return b.now.Sub(start)%second == 200*ms } // no sender reports
	e := b.encodings[0]
	e.size, e.origin = 0, origin.Add(-s.lost)
	for after := ms; after < 90*second; after += frameTime {
		captured := b.now.Add(after - ms - s.then)
		b.later(after+b.encoding, func() { b.encode(e, captured) })
	}
	return b
}

func TestABacklogOutlivesAWHIPSessionWhoseTimestampsCarryOn(t *testing.T) {
	for _, tc := range []struct {
		rule string
		sequel
		dark time.Duration
	}{
		{"it is still as far behind", sequel{behind: 4 * second, then: 4 * second}, 90 * second},
		{"it has made up only some", sequel{behind: 4 * second, then: second}, 90 * second},
		{"it has kept its queue", sequel{behind: 4 * second, then: 6 * second}, lapsesAfter},
		{"it has thrown its queue away", sequel{behind: 4 * second}, 0},
		{"it was only out of range", sequel{}, 0},
		{"it was restarted", sequel{behind: 4 * second, lost: time.Hour}, 0},
		{"it counts frames, and made none meanwhile", sequel{lost: 2 * second, counts: true}, 0},
		{"and had left some out before", sequel{behind: 4 * second, lost: 6 * second, counts: true}, lapsesAfter},
	} {
		b := tc.open(t)
		if _, stale := b.watch(tc.dark, true); stale > 0 {
			t.Errorf("%s: %d late frames passed for fresh", tc.rule, stale)
		}
		if fresh, _ := b.watch(2*second, true); tc.then == 0 && fresh < 25 {
			t.Errorf("%s: after %v, %d frames of 50 are fresh", tc.rule, tc.dark, fresh)
		}
	}
}

// It sends just what the last encoder above does, which would otherwise be dark for good.
func TestAQueueThatIsKeptAcrossWHIPSessionsAndNeverDrainsIsNotShown(t *testing.T) {
	if testkit.KnownBug(t, `passed for fresh`) {
		return
	}
	if _, stale := (sequel{behind: 4 * second, then: 6 * second}).open(t).watch(90*second, true); stale > 0 {
		t.Errorf("%d late frames passed for fresh", stale)
	}
}
