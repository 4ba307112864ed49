package media_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A layer that ends between every two frames starts no viewer's picture. Three slow frames are allowed for learning the new pace.
func TestALayerThatSlowsToAFrameASecondStaysLive(t *testing.T) {
	var m media.Meter
	var at time.Duration
	var keyframes bool
	film := func(frames int, every time.Duration) (ended int) {
		for range frames {
			at += every
			now := units.Instant(0).Add(at)
			if !m.Rung(now).Live {
				ended++
			}
			m.Add(now, media.Timestamp(0).Add(at), 1000, keyframes)
		}
		return ended
	}
	for _, every := range []time.Duration{time.Second, 600 * time.Millisecond, 2500 * time.Millisecond} {
		film(300, time.Second/30)
		film(3, every)
		if ended := film(20, every); ended > 0 {
			t.Errorf("with a frame every %v, it ended between %d more of them", every, ended)
		}
	}
	film(300, time.Second/30)
	if keyframes = true; film(5, time.Second) != 5 {
		t.Error("keyframes that alone get through pass for a slow camera")
	}
}

func TestTheSlowestCameraHasARate(t *testing.T) {
	const every = 2500 * time.Millisecond
	for _, keyframes := range []bool{false, true} {
		var m media.Meter
		for at := every; at <= 5*every; at += every {
			m.Add(units.Instant(at), media.Timestamp(0).Add(at), 10_000, keyframes)
		}
		if r := m.Rung(units.Instant(6 * every)); r.Rate != 32*units.Kbps || r.Interval != every || !r.Live {
			t.Errorf("keyframes %v: it is measured as %+v", keyframes, r)
		}
	}
}
