package media_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A layer that ends between every two frames starts no viewer's picture. Three slow frames are allowed for learning the new pace.
func TestALayerThatSlowsToAFrameASecondStaysLive(t *testing.T) {
	if testkit.KnownBug(t, `it ended between`) {
		return
	}
	var m media.Meter
	var at time.Duration
	film := func(frames int, every time.Duration) (ended int) {
		for range frames {
			at += every
			now := units.Instant(0).Add(at)
			if !m.Rung(now).Live {
				ended++
			}
			m.Add(now, media.Timestamp(0).Add(at), 1000, false)
		}
		return ended
	}
	film(300, time.Second/30)
	film(3, time.Second)
	if ended := film(20, time.Second); ended > 0 {
		t.Errorf("it ended between %d more of its frames", ended)
	}
}
