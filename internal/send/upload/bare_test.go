package upload_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/synthetic"
)

func TestACameraWhoseOnlyCarriedLayerStopsSendsTheNext(t *testing.T) {
	relay, _ := publishing(t, 1, camera(), link(800*kbps, 30*ms, netem.Step{At: 10 * second, Capacity: 2500 * kbps}))
	if relay.run(10 * second); relay.source.Carried() != 1 {
		t.Fatal("the upper layers were never shed")
	}
	for range 10 * second / ms {
		relay.encoder.Advance(relay.elapsed(), func(f synthetic.Frame) {
			if f.Layer != media.Base {
				relay.write(f)
			}
		})
		relay.run(ms)
	}
	if got := relay.readers[1]; relay.now.Sub(got.lastAt) > freeze || got.frames < 150 {
		t.Errorf("the middle layer has brought %d frames, the last %v ago", got.frames, relay.now.Sub(got.lastAt))
	}
}
