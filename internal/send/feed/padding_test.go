package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
)

// The camera sends its usual video, and claims that its top layer takes far more.
func TestACamerasBoastDrawsBoundedPadding(t *testing.T) {
	for viewer, meet := range map[string]func(*testing.T) *rig{
		"an honest viewer": func(t *testing.T) *rig { return newRig(t, netem.Spec{Delay: ms}) },
		"one that claims losses, and is padded with parity": func(t *testing.T) *rig {
			r := newRig(t, netem.Spec{Delay: 100 * ms}, withParity)
			r.forge = retell(func(n int64, at time.Duration) (time.Duration, bool) { return at, n%200 != 20 })
			return r
		},
		"one that asks for its padding again": func(t *testing.T) *rig {
			r := newRig(t, netem.Spec{Delay: ms}, withoutRTX)
			r.forge = func(report []byte) [][]byte { return [][]byte{nackAll(r), report} }
			return r
		},
	} {
		for _, boast := range []units.Bitrate{90 * units.Mbps, units.Gbps} {
			t.Run(fmt.Sprint(viewer, " at ", boast), func(t *testing.T) {
				r := meet(t)
				for elapsed := second; elapsed <= 6*second; elapsed += second {
					for l := range media.Layer(media.MaxLayers) {
						r.source.Tracks[l].Adopt(r.now, media.Rung{Live: true, Rate: boast.Times(0.4 + 0.3*float64(l)), Keyframe: 100, Interval: interval})
					}
					r.run(second)
					// Parity may add as much as the video, and repairs several times that.
					if c := r.Counts; c.Padding+c.Repair > 4_100_000+(8*units.Mbps).In(elapsed)+4*c.Video {
						t.Fatalf("in %v it was sent %+v", elapsed, *c)
					}
					clear(r.numbered) // sequence numbers may wrap
				}
				t.Logf("%+v", *r.Counts)
			})
		}
	}
}

func TestTheCeilingOnPaddingLetsAViewerClimbToAFastLayer(t *testing.T) {
	r := newRig(t, link(100*units.Mbps))
	r.swollen = 5 // 21 Mbps
	r.run(15 * second)
	if got := r.watch(2 * second); !got.steadyOn(top) {
		t.Errorf("saw %+v", got)
	}
}
