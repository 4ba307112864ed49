package ingest

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// beganThin returns a browser whose second stream began under its first one's rate, and has stopped, as Chromium's does on a poor uplink.
func beganThin(t *testing.T) *browser {
	b := publish(t, &media.Camera{}, 1000, 800, 0)
	b.run(second)
	b.encodings[1].size = 0
	return b
}

func TestABrowsersSmallestStreamIsTheBaseThoughALargerOneBeganStarved(t *testing.T) {
	if testkit.KnownBug(t, `the layers carry "-0-"`) {
		return
	}
	if got := beganThin(t).ranks(10 * second); got != "0--" {
		t.Errorf("the layers carry %q", got)
	}
}

func TestAStreamThatBeganStarvedMovesUpOnceItFlows(t *testing.T) {
	b := beganThin(t)
	b.run(10 * second)
	b.encodings[1].size, b.encodings[1].keyframe = 4000, true
	if got := b.ranks(3 * second); got != "01-" {
		t.Errorf("the layers carry %q", got)
	}
}
