package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// namesRepeats is how many Pongs in a row the Names go before, once they have changed. Then they go before one in so many.
const namesRepeats = 8

// sendNames goes before a Pong, and so before a new timeline's first frame.
func (f *Feed) sendNames(now units.Instant, announcing bool) {
	t, names := &f.timeline, control.NamesOf(now, f.Camera)
	if names != t.names || announcing {
		t.names, t.pongs = names, 0
	}
	if t.pongs++; names != (control.Names{}) && (t.pongs < namesRepeats || t.pongs%namesRepeats == 0) {
		f.sendControl(names.Append(f.head[:0]))
	}
}
