package viewer

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAPictureThatSkipsOrFreezesComesBackNoHigherThanIsProven(t *testing.T) {
	at := func(ms time.Duration) units.Instant { return units.Instant(time.Hour + ms*time.Millisecond) }
	frame := func(layer media.Layer, captured time.Duration, keyframe bool) media.Frame {
		return media.Frame{Layer: layer, Keyframe: keyframe, Timestamp: media.Timestamp(0).Add(captured * time.Millisecond)}
	}
	// Layer 1 is proven, and frames 0 and 33 were shown on layer 2. Then comes a keyframe.
	for _, tc := range []struct {
		rule              string
		moved             bool // it is from another relay
		layer             media.Layer
		captured, arrived time.Duration
		allowed           bool
	}{
		{"a handover that skips nothing keeps an unproven layer", true, 2, 66, 110, true},
		{"so does one that was only held up", true, 2, 66, 300, true},
		{"one that freezes does not", true, 2, 400, 450, false},
		{"nor one that skips a frame", true, 2, 100, 140, false},
		{"nor a freeze on the same relay", false, 2, 400, 450, false},
		{"nor a night, over which timestamps wrap", false, 2, 7 * 3600_000, 7*3600_000 + 50, false},
		{"any of them may come back on the proven layer", true, 1, 400, 450, true},
		{"a climb on the same relay may skip a frame", false, 2, 100, 140, true},
	} {
		p := proof{proven: 1}
		p.delivered(at(40), frame(2, 0, true), false)
		p.delivered(at(73), frame(2, 33, false), false)
		if got := p.allows(at(tc.arrived), frame(tc.layer, tc.captured, true), tc.moved); got != tc.allowed {
			t.Errorf("%s: allowed = %v", tc.rule, got)
		}
	}
}

func TestTheWaitBetweenKeyframesIsAFreezeOnlyIfTheCameraHasOtherFrames(t *testing.T) {
	for _, hasOthers := range []bool{false, true} {
		var p proof
		p.delivered(start, media.Frame{Keyframe: true}, false)
		if hasOthers {
			p.delivered(start.Add(30*ms), media.Frame{Timestamp: media.Timestamp(0).Add(30 * ms)}, false)
		}
		at := time.Second
		for ; at < 3*time.Second; at += time.Second {
			p.delivered(start.Add(at), media.Frame{Keyframe: true, Timestamp: media.Timestamp(0).Add(at)}, false)
		}
		if climbs := p.allows(start.Add(at), media.Frame{Layer: 2, Keyframe: true, Timestamp: media.Timestamp(0).Add(at)}, false); climbs == hasOthers {
			t.Errorf("other frames %v: a climb is allowed: %v", hasOthers, climbs)
		}
	}
}

// provenOnTop has been shown the top layer for three seconds, up to the time that it returns.
func provenOnTop() (p proof, now units.Instant) {
	for now = start; now < start.Add(3*time.Second); now = now.Add(30 * ms) {
		p.hear(now, control.Proof{Link: []byte("wide")})
		p.delivered(now, media.Frame{Layer: 2, Captured: now, Timestamp: media.Timestamp(0).Add(now.Sub(start))}, false)
	}
	return p, p.last
}

func keyframe(layer media.Layer, stamp media.Timestamp) media.Frame {
	return media.Frame{Layer: layer, Keyframe: true, Timestamp: stamp}
}

func TestAProofLapses(t *testing.T) {
	for away, kept := range map[time.Duration]bool{10 * time.Second: true, 25 * time.Second: false} {
		p, now := provenOnTop()
		allowed := p.allows(now.Add(away), keyframe(2, p.stamp.Add(away)), true)
		if m := p.message(); allowed != kept || m.Layer == 2 != kept || m.Link != nil != kept {
			t.Errorf("after %v: allowed = %v, and the next relay is told %+v", away, allowed, m)
		}
	}
}

func TestAProofLapsesInASleepToo(t *testing.T) {
	for sleep, kept := range map[time.Duration]bool{5 * time.Second: true, 15 * time.Second: false, 8 * time.Hour: false} {
		v := New(Config{}, nil)
		p, now := provenOnTop()
		v.proof = p
		v.Slept(now, sleep)
		const dark = 10 * time.Second
		allowed := v.proof.allows(now.Add(dark), keyframe(2, p.stamp.Add(sleep+dark)), true)
		if m := v.proof.message(); allowed != kept || m.Layer == 2 != kept || m.Link != nil != kept {
			t.Errorf("after a sleep of %v: allowed = %v, and the next relay is told %+v", sleep, allowed, m)
		}
	}
}

func TestNothingIsProvedOfALinkWhoseVideoKeepsComingTooLate(t *testing.T) {
	for lasts, kept := range map[time.Duration]bool{300 * ms: true, 500 * ms: false} {
		p, now := provenOnTop()
		p.video(now.Add(lasts))
		if m := p.message(); m.Layer == 2 != kept || m.Link != nil != kept {
			t.Errorf("after %v the next relay is told %+v", lasts, m)
		}
	}
}

func TestNothingIsProvedOfALinkWhoseWebSocketBrokeWithVideoLate(t *testing.T) {
	for name, tc := range map[string]struct {
		activated, video time.Duration // after the last frame
		kept             bool
	}{
		"it broke between frames":      {-time.Second, 30 * ms, true},
		"video came, and was late":     {-time.Second, 250 * ms, false},
		"the next one had no video":    {time.Second, time.Second, true},
		"the next one showed no frame": {time.Second, 1300 * ms, false},
	} {
		p, now := provenOnTop()
		p.activated = now.Add(tc.activated)
		p.broke(now.Add(tc.video))
		if m := p.message(); m.Layer == 2 != tc.kept || m.Link != nil != tc.kept {
			t.Errorf("%s: the next relay is told %+v", name, m)
		}
	}
}

func TestNothingIsProvedOfALinkWhoseWebSocketBrokeAsFramesCameEverLater(t *testing.T) {
	for later, kept := range map[time.Duration]bool{0: true, 50 * ms: false} {
		p, now := proof{proven: 2}, start
		for n := range time.Duration(5) {
			captured := start.Add(n * 33 * ms)
			now = captured.Add(60*ms + n*later)
			p.delivered(now, media.Frame{Layer: 2, Captured: captured, Timestamp: media.Timestamp(0).Add(n * 33 * ms)}, false)
		}
		if p.broke(now.Add(30 * ms)); p.message().Layer == 2 != kept {
			t.Errorf("with each frame %v older than the last, the next relay is told %+v", later, p.message())
		}
	}
}

func TestAFarViewerKeepsItsProofWhenItsWebSocketBreaksBetweenFrames(t *testing.T) {
	p := proof{proven: 2}
	p.delivered(start.Add(300*ms), media.Frame{Layer: 2, Captured: start}, false)
	if p.broke(start.Add(330 * ms)); p.message().Layer != 2 {
		t.Errorf("its frames were old, but no older than before, and the next relay is told %+v", p.message())
	}
}

func TestWhetherAKeyframeRestartsThePictureDoesNotDependOnTheCamerasClock(t *testing.T) {
	for _, stamp := range []media.Timestamp{0, 1 << 30, 3 << 30} {
		var newcomer proof
		if newcomer.allows(start, keyframe(1, stamp), true) {
			t.Errorf("at %d a first picture may start above the base layer", stamp)
		}
		var climber proof
		climber.delivered(start, keyframe(1, 1<<29), false)
		if climber.allows(start.Add(time.Second), keyframe(1, stamp), true) {
			t.Errorf("a camera that restarts at %d may do so on an unproven layer", stamp)
		}
	}
}

func TestACamerasLowestLayerIsAllowedButNotProven(t *testing.T) {
	var p proof
	p.hear(start, control.Proof{Layer: 1, Refused: true})
	if !p.allows(start, keyframe(1, 9000), true) || p.allows(start, keyframe(2, 9000), true) {
		t.Error("the lowest layer is not the limit")
	}
	p.delivered(start, keyframe(1, 9000), false)
	if p.message().Layer != media.Base || p.allows(start.Add(time.Second), keyframe(1, 99000), true) {
		t.Error("the next relay, which may have the base layer, may start above it")
	}
}
