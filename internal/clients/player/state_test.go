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

func TestOnlyAPictureThatIsSlowIsSaidToBe(t *testing.T) {
	for rule, tc := range map[string]struct {
		movesFor     time.Duration
		judged, slow bool
	}{
		"one that moves and is not timely":     {100 * ms, true, true},
		"one that has stopped":                 {-ms, true, false},
		"one whose first frame is yet to last": {100 * ms, false, false},
	} {
		r := newRig(nil)
		r.run(time.Second)
		for n := range media.Timestamp(30) {
			r.screen.cadence.note(media.Frame{Timestamp: 3000 * n})
		}
		if r.screen.motion.until = r.now.Add(tc.movesFor); tc.judged {
			r.screen.badge.freshUntil = r.now
		}
		if words := r.state(r.now).Reduced; strings.Contains(words, "over 400 ms") != tc.slow {
			t.Errorf("%s: the words are %q", rule, words)
		}
	}
}
