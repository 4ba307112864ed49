package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// inBrowser turns a script's deliveries into pictures on a screen, and then damages those.
func inBrowser(sc script, damage func(*events)) script {
	sc.damage = func(e *events) {
		for _, d := range e.deliveries {
			c := e.captures[d.Digest] // a script's digests count its captures
			e.draws = append(e.draws, record.Draw{At: d.At, Viewer: d.Viewer, Intact: true, Camera: c.Camera, Layer: c.Layer, Stamp: d.Stamp})
		}
		if e.deliveries = nil; damage != nil {
			damage(e)
		}
	}
	return sc
}

func (e *events) draw(captured time.Duration) *record.Draw {
	return &e.draws[slices.IndexFunc(e.draws, func(d record.Draw) bool { return d.Stamp == stamp(captured) })]
}

// unshown has the browser decode some frames in a row, and not draw them.
func unshown(from time.Duration, frames uint32) func(*events) {
	return func(e *events) {
		e.draws = slices.DeleteFunc(e.draws, func(d record.Draw) bool { return d.Stamp-stamp(from) < frames })
	}
}

func TestABrowserIsJudgedByItsScreen(t *testing.T) {
	// A first frame can be late without ending a freeze that would be judged.
	late := func(age time.Duration) script {
		return inBrowser(script{delays: map[time.Duration]time.Duration{0: age - toViewer}}, nil)
	}
	oldCameraAfterHop := func(after time.Duration) script {
		return inBrowser(script{hops: plan{40 * s: 1}, layers: plan{40 * s: none, 41 * s: top}}, func(e *events) {
			e.draws = append(e.draws, record.Draw{At: 40*s + after, Intact: true, Layer: top, Stamp: stamp(40 * s)})
		})
	}
	killed := script{relays: plan{41 * s: 1}, layers: plan{40 * s: none, 41 * s: top}, faults: fault(record.Kill, 0, 40*s, 10*s)}
	holdRules(t, []rule{
		{"every frame drawn", inBrowser(script{}, nil), ""},
		{"a frame drawn at 400 ms", late(400 * ms), ""},
		{"a frame drawn at 401 ms", late(401 * ms), "+fresh"},
		{"a damaged picture", inBrowser(script{}, func(e *events) { e.draw(40 * s).Intact = false }), "decodable"},
		{"another camera's picture", inBrowser(script{}, func(e *events) { e.draw(40 * s).Camera = 1 }), "decodable"},
		{"a picture that nobody captured", inBrowser(script{}, func(e *events) { e.draw(40 * s).Stamp = 1 << 20 }), "decodable"},
		{"an earlier picture", inBrowser(script{}, func(e *events) { e.draw(40 * s).Stamp -= 2 }), "decodable"},
		{"another layer, from a keyframe long past", inBrowser(script{}, func(e *events) { e.draw(10 * s).Layer = mid }), "decodable"},
		{"frames unshown for 200 ms", inBrowser(script{}, unshown(40*s, 4)), ""},
		{"frames unshown for 240 ms", inBrowser(script{}, unshown(40*s, 5)), "base_flows"},
		{"one picture drawn again and again", inBrowser(script{}, func(e *events) {
			for at := 40 * s; at < 40*s+5*frameTime; at += frameTime {
				e.draw(at).Stamp = stamp(40*s - frameTime)
			}
		}), "base_flows"},
		{"the old camera 100 ms after a hop", oldCameraAfterHop(100 * ms), ""},
		{"the old camera 101 ms after a hop", oldCameraAfterHop(101 * ms), "decodable"},
		{"a failover whose keyframe is not shown", inBrowser(killed, unshown(41*s, 2)), ""},
	})
}

func TestUnshownFramesCostSmoothnessAndMissedOnesGoodPictureToo(t *testing.T) {
	decoded := inBrowser(script{}, unshown(40*s, 3)).judge(t)
	missed := inBrowser(script{layers: plan{40 * s: none, 40*s + 3*frameTime: top}}, nil).judge(t)
	perfect := script{}.judge(t)
	if decoded.GoodPicture != perfect.GoodPicture || missed.GoodPicture.Mean >= perfect.GoodPicture.Mean {
		t.Errorf("good picture is %v with unshown frames and %v with missed ones, against %v", decoded.GoodPicture, missed.GoodPicture, perfect.GoodPicture)
	}
	if decoded.Smoothness.Mean >= perfect.Smoothness.Mean {
		t.Errorf("smoothness is %v, against %v", decoded.Smoothness, perfect.Smoothness)
	}
}

func TestTheWireSaysWhichRelayAPictureCameFrom(t *testing.T) {
	result := inBrowser(script{relays: plan{40 * s: 1}, faults: fault(record.Drain, 0, 39*s, 10*s)}, nil).judge(t)
	if got := result.Promises["one_feed"].Checked; got != 2 {
		t.Errorf("one_feed was checked %d times, want once on the wire and once on the screen", got)
	}
}

func TestSealedPacketsStillShowWhoFeedsABrowser(t *testing.T) {
	sealed := func(oldRelayUntil time.Duration) script {
		killed := script{relays: plan{41 * s: 1}, layers: plan{40 * s: none, 41 * s: top}, faults: fault(record.Isolate, 0, 40*s, 10*s)}
		killed.faults[0].From, killed.faults[1].From = record.All, record.All
		return inBrowser(killed, func(e *events) {
			for at := 40 * s; at <= oldRelayUntil; at += frameTime {
				e.send(at, 0, record.Sealed, 0)
			}
			for i := range e.sends {
				e.sends[i].Kind, e.sends[i].Stamp = record.Sealed, 0
			}
		})
	}
	holdRules(t, []rule{
		{"the old relay stops in time", sealed(41 * s), ""},
		{"it goes on", sealed(41*s + 2*frameTime), "one_feed"},
	})
}
