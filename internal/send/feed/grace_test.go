package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestALiveViewerLeavesALayerThatIsCatchingUp(t *testing.T) {
	layer := top
	r := newRig(t, link(20_000*kbps), fixed(&layer))
	r.source.SetGrace(5 * second)
	r.run(2 * second)
	r.stopped = r.stopped.With(top)
	r.run(second)
	for range 20 { // its frames come a second old, for a delayed viewer
		at := r.now.Add(-second + interval)
		r.source.Tracks[top].Append(r.now, media.Packet{Timestamp: r.stamp(at), Captured: at, First: true, Last: true, Payload: make([]byte, described)})
		r.run(interval)
	}
	if r.Layer() != middle {
		t.Errorf("while the top layer is behind, it is sent layer %d", r.Layer())
	}
	r.stopped = 0
	if r.run(second); r.Layer() != top {
		t.Errorf("once that has caught up, it is sent layer %d", r.Layer())
	}
}
