package publisher

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestLayersThatWereAskedTogetherAreMovedApart(t *testing.T) {
	type request struct {
		at    time.Duration
		layer media.Layer
	}
	for _, tc := range []struct {
		rule     string
		requests []request
		moved    [media.MaxLayers]bool
	}{
		{"all but the highest move", []request{{0, 0}, {0, 1}, {0, 2}}, [...]bool{true, true, false}},
		{"in whatever order they were asked", []request{{0, 2}, {together / 2, 1}}, [...]bool{false, true, false}},
		{"those already apart stay", []request{{0, 0}, {together, 2}}, [...]bool{false, false, false}},
		{"any later request does as well", []request{{0, 0}, {0, 2}, {time.Second, 0}}, [...]bool{false, false, false}},
	} {
		var s stagger
		for _, r := range tc.requests {
			s.note(units.Instant(time.Hour+r.at), r.layer, rand.New(rand.NewPCG(1, 1)))
		}
		for l, want := range tc.moved {
			if got := s.movesAt(media.Layer(l)) != units.Never; got != want {
				t.Errorf("%s: layer %d moves: %v", tc.rule, l, got)
			}
		}
	}
}
