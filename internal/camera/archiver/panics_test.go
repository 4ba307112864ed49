package archiver

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

func TestAPanicOverOneFrameIsAListedLossAndRecordingGoesOn(t *testing.T) {
	c, units := cutter{last: archive.Piece{Recorder: archive.NewRecorder()}}, plain().units[:75]
	for i, u := range units {
		add := c.add
		if i == 30 {
			add = func(unit) { panic("a bug") }
		}
		if err := c.survive(unit{Unit: u, arrived: time.Duration(i) * frame, epoch: dusk}, add); (err != nil) != (i == 30) {
			t.Fatalf("frame %d: %v", i, err)
		}
	}
	c.finish()
	out := c.flush(0)
	if len(out) != 2 || out[0].piece.Length != 30*frame || out[1].piece.Cause != archive.Loss || out[1].piece.Length != 25*frame || c.unkept.count(true) != 20 {
		t.Errorf("%d frames are counted as lost, and %d pieces written, the last %+v", c.unkept.count(true), len(out), out[len(out)-1].piece)
	}
}
