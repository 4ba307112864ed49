package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// namesRepeats is how many Pongs in a row the Names go before, once they have changed. Then they go before one in so many.
const namesRepeats = 8

// sendNames goes before a Pong, and so before a new timeline's first frame.
func (sg *signals) sendNames(now units.Instant, announcing bool) {
	names := control.NamesOf(now, sg.link.Camera)
	if names != sg.names || announcing {
		sg.names, sg.pongs = names, 0
	}
	sg.pongs++
	if names != (control.Names{}) && (sg.pongs < namesRepeats || sg.pongs%namesRepeats == 0) {
		sg.link.sendControl(names.Append(sg.link.head[:0]))
	}
}
