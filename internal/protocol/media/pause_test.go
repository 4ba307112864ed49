package media_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// topAlone plays 6 s of the default layers, whose lower two have half of the frames and take 40 ms longer to make.
// It returns for how long the top layer was live without both of them.
func topAlone(sends func(l media.Layer, at time.Duration) bool) (alone time.Duration) {
	const tick, frame, encoding = time.Millisecond, 33 * time.Millisecond, 40 * time.Millisecond
	var camera media.Camera
	for at := time.Duration(0); at < 6*time.Second; at += tick {
		now := units.Instant(time.Hour).Add(at)
		for l := range media.Layer(media.MaxLayers) {
			captured, interval := at-encoding, 2*frame
			if l == media.MaxLayers-1 {
				captured, interval = at, frame
			}
			if captured >= 0 && captured%interval == 0 && sends(l, captured) {
				camera.Tracks[l].Append(now, media.Packet{Timestamp: media.Timestamp(0).Add(captured), First: true, Last: true, Payload: make([]byte, 500)})
			}
		}
		if ladder := camera.Ladder(now); at > time.Second && ladder[2].Live && !(ladder[0].Live && ladder[1].Live) {
			alone += tick
		}
	}
	return alone
}

func TestACamerasPauseNeverLeavesItsTopLayerAlone(t *testing.T) {
	for begins := 2 * time.Second; begins < 2070*time.Millisecond; begins += 33 * time.Millisecond {
		for lasts := 400 * time.Millisecond; lasts < 1500*time.Millisecond; lasts += 33 * time.Millisecond {
			if alone := topAlone(func(_ media.Layer, at time.Duration) bool { return at < begins || at > begins+lasts }); alone > 0 {
				t.Fatalf("a pause of %v at %v left it alone for %v", lasts, begins, alone)
			}
		}
	}
}

func TestLayersThatDoNotComeBackFromAPauseHaveStopped(t *testing.T) {
	alone := topAlone(func(l media.Layer, at time.Duration) bool { return at < 2*time.Second || l == 2 && at > 3*time.Second })
	if want := 2500 * time.Millisecond; (alone - want).Abs() > 50*time.Millisecond {
		t.Errorf("the top layer was alone for %v, want %v", alone, want)
	}
}
