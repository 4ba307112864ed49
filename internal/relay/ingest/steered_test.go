package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Viewers give up a bound that was right if they are told of a pause, and a far one then freezes.
func TestALongerWayIsTakenForAPauseOnlyIfVideoCannotShowOtherwise(t *testing.T) {
	for rule, tc := range map[string]struct {
		goesOn, pause time.Duration // the old session's video, after the new one has opened
		owned         bool
	}{
		"a drain":                {goesOn: 200 * ms},
		"a drain, and a pause":   {goesOn: 200 * ms, pause: 100 * ms, owned: true},
		"the old one has ceased": {owned: true},
	} {
		var camera media.Camera
		clock := func(now units.Instant) media.Timestamp { return media.Timestamp(0).Add(now.Sub(start)) }
		open := func(now units.Instant) *Session {
			s := New(now, Config{Steered: true, Out: discard{}, Rand: rand.New(rand.NewPCG(1, 1)), Counts: &Counts{}})
			s.Attach(&camera)
			s.hearLadder(now, control.Ladder{Serial: 1, Timeline: 1})
			return s
		}
		answer := func(s *Session, asked units.Instant, way, pause time.Duration) {
			now := asked.Add(2 * way)
			s.hearPong(now, now, control.Pong{Echo: control.StampAt(asked), Clock: clock(asked.Add(way + pause)), HasClock: true})
		}
		old, moved := open(start), start.Add(5*second)
		answer(old, start.Add(ms), 5*ms, 0)
		for now := start.Add(20 * ms); now <= moved.Add(tc.goesOn); now = now.Add(20 * ms) {
			if now > moved {
				old.watchForPause(now, clock(now.Add(tc.pause)))
			} else {
				old.watchForPause(now, clock(now))
			}
		}
		answer(open(moved), moved.Add(150*ms), 40*ms, tc.pause)
		if camera.Raised > 0 != tc.owned || camera.Raised < tc.pause {
			t.Errorf("%s: viewers are told of a pause of %v", rule, camera.Raised)
		}
	}
}

// The way to the camera is the same for both sessions, so the whole rise is the pause.
func TestAPauseIsOwnedUpToThoughTheOldSessionEndsWithNoSignOfIt(t *testing.T) {
	for rule, tc := range map[string]struct {
		lasted, pause time.Duration // the old session, before the new one opened
		filmed        bool          // the old session has video from after the pause
	}{
		"a short one":          {lasted: 5 * second, pause: 25 * ms, filmed: true},
		"in its first seconds": {lasted: second, pause: 200 * ms, filmed: true},
		"after its last frame": {lasted: 5 * second, pause: 200 * ms},
	} {
		t.Run(rule, func(t *testing.T) {
			if testkit.KnownBug(t, `viewers are told of 0s`) {
				return
			}
			var camera media.Camera
			clock := func(now units.Instant) media.Timestamp { return media.Timestamp(0).Add(now.Sub(start)) }
			open := func(now units.Instant) *Session {
				s := New(now, Config{Steered: true, Out: discard{}, Rand: rand.New(rand.NewPCG(1, 1)), Counts: &Counts{}})
				s.Attach(&camera)
				s.hearLadder(now, control.Ladder{Serial: 1, Timeline: 1})
				return s
			}
			answer := func(s *Session, now units.Instant, pause time.Duration) {
				s.hearPong(now, now, control.Pong{Echo: control.StampAt(now.Add(-10 * ms)), Clock: clock(now.Add(pause - 5*ms)), HasClock: true})
			}
			old, moved := open(start), start.Add(tc.lasted)
			for now := start.Add(20 * ms); now <= moved.Add(100*ms); now = now.Add(20 * ms) {
				if now.Sub(start)%pingEvery == 20*ms && now < moved {
					answer(old, now, 0)
				}
				old.watchForPause(now, clock(now))
			}
			if now := moved.Add(120 * ms); tc.filmed {
				old.watchForPause(now, clock(now.Add(tc.pause)))
			}
			answer(open(moved), moved.Add(150*ms), tc.pause)
			if camera.Raised < tc.pause-control.LeastStep {
				t.Errorf("of a pause of %v, viewers are told of %v", tc.pause, camera.Raised)
			}
		})
	}
}
