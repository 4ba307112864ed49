package upload_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/synthetic"
)

// At thirty frames a second it takes under 3 s.
func TestASlowCameraWhoseOnlyCarriedLayerStopsSoonSendsTheNext(t *testing.T) {
	slow := camera()
	slow.FPS = 2
	relay, _ := publishing(t, 1, slow, link(800*kbps, 30*ms, netem.Step{At: 20 * second, Capacity: 20_000 * kbps}))
	if relay.run(20 * second); relay.source.Carried() != 1 {
		t.Fatal("the upper layers were never shed")
	}
	before := relay.readers[1].frames
	for range 5 * second / ms {
		relay.encoder.Advance(relay.elapsed(), func(f synthetic.Frame) {
			if f.Layer != media.Base && f.Layer != top {
				relay.write(f)
			}
		})
		relay.run(ms)
	}
	if relay.readers[1].frames == before {
		t.Error("no frame of the middle layer came in 5 s")
	}
}
