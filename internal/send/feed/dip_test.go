package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// dipped returns a feed over TCP whose window has been too small for a while, and has just fallen further.
func dipped(t *testing.T) (*rig, *stream) {
	shell := new(stream)
	r := newRig(t, link(8000*kbps), func(c *feed.Config) { c.TCP = shell })
	r.run(second)
	shell.backlog = 40 * ms
	r.run(200 * ms)
	shell.backlog = 80 * ms
	return r, shell
}

func TestOverTCPAnOldFrameIsNotLeftBehindMuchInTheKernel(t *testing.T) {
	r, shell := dipped(t)
	r.run(210 * ms)
	before := r.Counts.Video
	shell.backlog = 45 * ms
	if r.run(35 * ms); r.Counts.Video != before {
		t.Error("it was written where one more loss would have the connection reset")
	}
	shell.backlog = 5 * ms
	if r.run(20 * ms); r.Counts.Video == before {
		t.Error("it was not written when the window had room")
	}
}

func TestOverTCPAKeyframeIsAskedForWhileFramesStillHaveTime(t *testing.T) {
	r, _ := dipped(t)
	var waited time.Duration
	for ; r.Demand().Keyframe == media.NoLayer && waited < second; waited += ms {
		r.run(ms)
	}
	if waited < 150*ms || waited > 260*ms || r.Counts.LateFrames > 0 {
		t.Errorf("it asked %v after the stream stopped, having given up %d times", waited, r.Counts.LateFrames)
	}
}

func TestOverTCPAStreamThatIsFarBehindGoesStraightToAKeyframe(t *testing.T) {
	r, shell := dipped(t)
	r.run(100 * ms)
	r.request(r.now, r.Status().Layer)
	r.run(50 * ms)
	shell.backlog = 25 * ms
	if r.run(50 * ms); r.Counts.LateFrames != 1 {
		t.Errorf("it skipped %d times", r.Counts.LateFrames)
	}
}

func TestOverTCPAWindowThatLossKeepsSmallIsNoDip(t *testing.T) {
	r, shell := dipped(t)
	shell.connection.Resent = int(r.Counts.Packets)/50 + 10
	for range 260 {
		if r.run(ms); r.Demand().Keyframe != media.NoLayer {
			t.Fatal("it asked for a keyframe ahead of need, on a layer that the window will not carry")
		}
	}
}
