package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Its last Ladder stands for three seconds.
func TestOperatorsSeeWithinASecondThatACameraHasDied(t *testing.T) {
	b := newBench(10)
	camera := b.steered('c', 0)
	b.shown(time.Second, camera)
	viewer, _ := b.offer(insister)
	for range 20 {
		b.ping(viewer, 1, b.now)
		b.shown(100*ms, camera)
	}
	if c, v := b.Snapshot(b.now).Sources[0], b.ViewersAt(b.now)[0]; !c.Ladder[media.Base].Live || c.Viewers[media.Base] != 1 || v.Layer != media.Base {
		t.Fatalf("while it sends, the camera is %+v and its viewer %+v", c, v)
	}
	for range 10 {
		b.ping(viewer, 1, b.now)
		b.run(100 * ms)
	}
	if c, v := b.Snapshot(b.now).Sources[0], b.ViewersAt(b.now)[0]; c.Ladder[media.Base].Live || c.Viewers[media.Base] != 0 || v.Layer != media.NoLayer || v.Why != control.NoCamera {
		t.Errorf("the camera is %+v and its viewer %+v", c, v)
	}
}
