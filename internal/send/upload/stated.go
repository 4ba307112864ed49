package upload

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Stated is a program's own measurement of a layer that it passes on from another encoder. It sees that layer even while
// it rests, so relays go by this in place of the declared rate and of the frames that were written. The zero Stated says nothing.
type Stated struct {
	Rate     units.Bitrate
	Keyframe units.Bytes
	Periodic bool // see media.Rung
}

// State replaces what was last stated of a layer.
func (s *Source) State(l media.Layer, stated Stated) { s.stated[l] = stated }

func (s Stated) correct(rung *media.Rung) {
	if s.Rate > 0 {
		rung.Unused = max(0, s.Rate-rung.Current())
		rung.Rate, rung.Keyframe, rung.Passed, rung.Periodic = s.Rate, s.Keyframe, true, s.Periodic
	}
}
