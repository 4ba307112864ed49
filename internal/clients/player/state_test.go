package player

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Or the notice of the last one would stand over its first frames.
func TestThePageIsToldOfANewPublisherAtOnce(t *testing.T) {
	r := newRig(nil)
	r.run(time.Second)
	for _, tc := range []struct {
		run  uint32
		told bool
	}{{1, true}, {1, false}, {2, true}} {
		r.told = State{}
		r.deliver(r.now, media.Frame{Keyframe: true, Origin: media.Origin{Run: tc.run}}, viewer.Source{})
		if r.Advance(r.now); (r.told != State{}) != tc.told {
			t.Errorf("after a frame of run %d, the page is told %+v", tc.run, r.told)
		}
	}
}

// The page would show those words as soon as the picture came back.
func TestAStoppedPictureIsNotSaidToBeSlow(t *testing.T) {
	r := newRig(nil)
	r.run(time.Second)
	for n := range media.Timestamp(30) {
		r.screen.cadence.note(media.Frame{Timestamp: 3000 * n})
	}
	for left, slow := range map[time.Duration]bool{-ms: false, 100 * ms: true} {
		r.screen.motion.until = r.now.Add(left)
		if words := r.state(r.now).Reduced; strings.Contains(words, "so long") != slow {
			t.Errorf("with %v left to move, the words are %q", left, words)
		}
	}
}
