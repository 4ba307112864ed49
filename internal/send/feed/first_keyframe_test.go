package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A stock encoder's layer can be chosen only once its first 200 ms have kept pace. ffmpeg makes no other keyframe on request.
func TestAWaitingViewerStartsOnAKeyframeThatWaitedForItsEncoderToKeepPace(t *testing.T) {
	if testkit.KnownBug(t, `it began [1-5]\d\dms after that keyframe`) {
		return
	}
	layer := media.NoLayer
	r := newRig(t, link(8000*kbps), fixed(&layer))
	r.run(second)
	r.request(r.now, media.Base)
	first := r.next.Add(-r.late)
	r.run(r.next.Sub(r.now) + 200*ms)
	layer = media.Base
	if r.run(second); r.frames[0].captured != first {
		t.Errorf("it began %v after that keyframe", r.frames[0].captured.Sub(first))
	}
}
