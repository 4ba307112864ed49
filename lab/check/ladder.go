package check

import "github.com/steadycast/steadycast/internal/base/units"

// Layers are numbered from the base upward. Two more numbers stand for being on none.
const (
	Absent    = -2 // not watching
	NoPicture = -1
	base      = 0
	maxLayers = 3
)

// ladder is the payload rates of a camera's layers. Its rules are in whole
// numbers, so that a link right at an edge falls on the promised side of it.
type ladder []units.Bitrate

// wire returns W, a layer's rate with its headers.
func (ld ladder) wire(layer int) units.Bitrate { return ld[layer]*105/100 + 10*units.Kbps }

// highest returns the highest layer that passes test, or base if none does.
func (ld ladder) highest(test func(layer int) bool) int {
	for layer := len(ld) - 1; layer > base; layer-- {
		if test(layer) {
			return layer
		}
	}
	return base
}

// flows reports whether a capacity is enough for the base layer to be feasible.
func (ld ladder) flows(c units.Bitrate) bool { return 100*c >= 105*ld.wire(base) }

// required returns the highest layer that a capacity requires.
func (ld ladder) required(c units.Bitrate, noisy bool) int {
	percent := units.Bitrate(85)
	if noisy {
		percent = 80
	}
	return ld.highest(func(l int) bool { return 100*ld.wire(l) <= percent*c })
}

// allowed returns the highest layer that a capacity does not forbid.
func (ld ladder) allowed(c units.Bitrate) int {
	return ld.highest(func(l int) bool { return !overfills(ld[l], c) })
}

// overfills reports whether payload is over 85% of a capacity.
func overfills(payload, c units.Bitrate) bool { return 100*payload > 85*c }

// carried returns the highest layer that an uplink carries along with all below it.
func (ld ladder) carried(uplink units.Bitrate) int {
	return ld.highest(func(l int) bool { return ld.uplinkFor(l) <= uplink })
}

// uplinkFor returns the least capacity of which a layer and all below it take at most 95%.
func (ld ladder) uplinkFor(layer int) units.Bitrate {
	var sum units.Bitrate
	for below := range layer + 1 {
		sum += ld.wire(below)
	}
	return (100*sum + 94) / 95
}

// swings reports whether on/off traffic changes which layer fits a viewer's
// path: both which one gets through, and which one is required.
func (ld ladder) swings(s pathState) bool {
	if ld.flows(s.least) != ld.flows(s.most) {
		return true
	}
	through := func(c units.Bitrate) int { return ld.highest(func(l int) bool { return ld.wire(l) <= c }) }
	return through(s.least) != through(s.most) && ld.required(s.least, true) != ld.required(s.most, true)
}
