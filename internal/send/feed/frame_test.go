package feed_test

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// frameCounter is a shell that takes frames, and counts its calls with video.
type frameCounter struct {
	*rig
	calls int
}

func (c *frameCounter) Send(id session.ID, head, body []byte) {
	c.calls += min(len(body), 1)
	c.rig.Send(id, head, body)
}

func (c *frameCounter) SendFrame(id session.ID, f wire.Frame) {
	c.calls++
	f.SendEach(c.rig, id)
}

func TestAnOrdinaryFrameOnAFastLinkTakesOneCallOfTheShell(t *testing.T) {
	layer := top
	r := newRig(t, link(100*units.Mbps), fixed(&layer))
	shell, config := &frameCounter{rig: r}, r.Config
	config.Out = shell
	r.Feed = feed.New(r.now, config)
	r.run(3 * second)
	shell.calls = 0
	seen := r.watch(5 * second)
	// A frame takes two where it lies across the end of its track's ring.
	if frames := len(r.frames); !seen.steadyOn(top) || shell.calls > frames*9/8 || slices.ContainsFunc(r.frames, func(f frame) bool { return f.keyframe }) {
		t.Errorf("%d frames of 13 packets took %d calls, and the picture was %+v", frames, shell.calls, seen)
	}
}
