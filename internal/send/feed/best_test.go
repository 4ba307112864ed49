package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAViewerThatWaitsForTheTopLayersKeyframeIsNotToldThatItHasTheBest(t *testing.T) {
	r := newRig(t, link(8000*kbps))
	r.asked[top] = r.now.Add(10 * second) // the camera heeds no request until then
	for range 1200 {
		r.run(10 * ms)
		if s := r.Status(); s.Why == control.Best && s.Layer != top {
			t.Fatalf("at %v, on layer %d, it is told %q", r.now.Sub(start), s.Layer, s.Why)
		}
	}
	if s := r.Status(); s.Why != control.Best {
		t.Errorf("at last, on layer %d, it is told %q", s.Layer, s.Why)
	}
}

func TestAViewerIsNotToldThatItHasTheBestWhileAHigherLayerHasYetToHaveARate(t *testing.T) {
	r := newRig(t, link(8000*kbps))
	r.stopped = r.stopped.With(middle).With(top)
	for range 100 {
		r.source.Tracks[middle].Adopt(r.now, media.Rung{Live: true, Resting: true})
		r.source.Tracks[top].Adopt(r.now, media.Rung{Live: true, Resting: true})
		r.run(20 * ms)
		if s := r.Status(); s.Why == control.Best {
			t.Fatalf("at %v, on layer %d, it is told %q", r.now.Sub(start), s.Layer, s.Why)
		}
	}
	if s := r.Status(); s.Layer != media.Base {
		t.Errorf("it is on layer %d, want the base layer", s.Layer)
	}
}
