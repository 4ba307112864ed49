package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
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

// An encoder that stamps by the time of day, on a clock that is a second slow, sends just what one that has made up only some does.
func TestAnEncoderWhoseClockIsSlowerThanALateOnesIsNotDark(t *testing.T) {
	if testkit.KnownBug(t, `0 frames of 50`) {
		return
	}
	b := sequel{behind: 4 * second, lost: second}.open(t)
	b.run(lapsesAfter + 5*second)
	if fresh, _ := b.watch(2*second, true); fresh < 25 {
		t.Errorf("%d frames of 50 are fresh", fresh)
	}
}

// fallenBehind returns an encoder with one clock for all its layers, whose frames have come to leave that late.
func fallenBehind(t *testing.T, way, behind time.Duration, sizes ...int) *browser {
	b := publish(t, new(media.Camera), sizes...)
	for _, e := range b.encodings {
		e.origin = 0
	}
	b.delay, b.encoding = way, 10*ms
	b.run(5 * second)
	b.encoding += behind
	b.run(behind + 3*second)
	return b
}

// again returns its next session, two seconds later, with a clock that has lost that much.
func (b *browser) again(lost time.Duration, sizes ...int) *browser {
	next := publish(b.t, new(media.Camera), sizes...)
	next.now, next.encoding = b.now.Add(2*second), 10*ms
	next.Inherit(b.now, b.Arrears(b.now))
	for _, e := range next.encodings {
		e.origin = b.encodings[0].origin.Add(-lost)
	}
	return next
}

func TestAHealthyEncoderIsNotDarkForADebtThatIsNotItsOwn(t *testing.T) {
	// A clock that starts anew is anywhere, and the longer the gap or the debt, the likelier within it.
	random := func(a Arrears, step time.Duration) *browser {
		b := publish(t, new(media.Camera), 500)
		a.Timestamp = b.stamp(b.encodings[0], b.now).Add(-step)
		b.Inherit(b.now, []Arrears{a})
		return b
	}
	for rule, open := range map[string]func() *browser{
		"a new clock, after an hour with no video": func() *browser {
			return random(Arrears{SilentMs: 3600_000, BehindMs: 2000}, 20*time.Minute)
		},
		"a new clock, after one that had lost an hour": func() *browser {
			return random(Arrears{SilentMs: 5000, BehindMs: 3600_000}, 20*time.Minute)
		},
		"a layer was switched off in a backlog that has since gone": func() *browser {
			b := fallenBehind(t, 30*ms, 2*second, 500, 2000)
			b.encodings[1].size = 0
			b.run(3 * second)
			for ; b.encoding > 10*ms; b.encoding -= 20 * ms {
				b.run(frameTime)
			}
			b.run(5 * second)
			return b.again(2*second, 500) // it counts frames
		},
		"it left in a short queue, and came back by a longer way": func() *browser {
			b := fallenBehind(t, 10*ms, 100*ms, 500).again(0, 500)
			b.delay, b.foreign.trip.handshake = 150*ms, 300*ms
			return b
		},
	} {
		b := open()
		b.run(3 * second)
		if fresh, _ := b.watch(2*second, true); fresh < 25 {
			t.Errorf("%s: %d frames of 50 are fresh", rule, fresh)
		}
	}
}

func TestAChangeOfWayPaysNoDebt(t *testing.T) {
	for rule, tc := range map[string]struct{ was, handshake time.Duration }{
		"a shorter one":                     {was: 150 * ms},
		"a handshake that stood in a queue": {was: 10 * ms, handshake: second},
	} {
		b := fallenBehind(t, tc.was, 450*ms, 500).again(0, 500)
		b.delay, b.encoding, b.foreign.trip.handshake = 10*ms, 460*ms, tc.handshake
		b.lose = func(int) bool { return b.now.Sub(start)%second == 200*ms } // no sender reports
		if _, stale := b.watch(20*second, true); stale > 0 {
			t.Errorf("%s: %d late frames passed for fresh", rule, stale)
		}
	}
}

func TestDiallingAgainPaysNoDebt(t *testing.T) {
	b := fallenBehind(t, 4*ms, 440*ms, 500)
	for n := range 20 {
		next := b.again(0, 500)
		next.delay, next.encoding = 4*ms, 450*ms
		next.lose = func(int) bool { return next.now.Sub(start)%second == 200*ms } // no sender reports
		if _, stale := next.watch(5*second, true); stale > 0 {
			t.Fatalf("in session %d, %d late frames passed for fresh", n+2, stale)
		}
		b = next
	}
	b = b.again(0, 500)
	b.delay = 4 * ms
	b.run(3 * second)
	if fresh, _ := b.watch(2*second, true); fresh < 25 || len(b.Arrears(b.now)) > 0 {
		t.Errorf("once it has caught up, %d frames of 50 are fresh, and it owes %v", fresh, b.Arrears(b.now))
	}
}

func TestADoubtedDebtLapsesWhateverComesMeanwhile(t *testing.T) {
	for rule, meanwhile := range map[string]func(*browser) *browser{
		"another session": func(b *browser) *browser { return b.again(0, 500) },
		"another layer": func(b *browser) *browser {
			b.encodings[1].size = 2000
			b.run(second)
			b.encodings[1].size = 0
			return b
		},
	} {
		b := fallenBehind(t, 30*ms, 2*second, 500).again(4*second, 500, 0)
		b.run(30 * second)
		lapses := b.now.Add(lapsesAfter / 2)
		if next := meanwhile(b); next != b {
			b, lapses = next, next.now.Add(lapsesAfter)
		}
		b.run(lapses.Sub(b.now) + 2*second)
		if fresh, _ := b.watch(2*second, true); fresh < 25 {
			t.Errorf("%s: %d frames of 50 are fresh", rule, fresh)
		}
	}
}
