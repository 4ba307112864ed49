package bench

import (
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/crowd"
)

// Mix says which layers viewers ask for.
type Mix string

// The mixes. The empty one is Top.
const (
	Top   Mix = "top"
	Fleet Mix = "fleet" // of 30 viewers, 21 have the base layer, 7 the middle and 2 the top
	Base  Mix = "base"
	// Field has the layers of Fleet. Its viewers ask for none, but each has an address and a link of its own, which carries only that layer.
	Field Mix = "field"
)

// split returns how many of n viewers ask for each layer.
func (m Mix) split(n int) [media.MaxLayers]int {
	switch m {
	case Base:
		return [...]int{n, 0, 0}
	case Fleet, Field:
		base, middle := n*21/30, n*7/30
		return [...]int{base, middle, n - base - middle}
	}
	return [...]int{0, 0, n}
}

// frames names those that viewers must get.
func (m Mix) frames() string {
	if m == Top {
		return "the top layer's frames"
	}
	return "their layers' frames"
}

// links returns a scenario's links, and which of them the viewers of each layer have. The checker knows links,
// and not wishes. So it is told that a viewer who asks for a lower layer has a link on which that layer is the right one.
func (m Mix) links() (text string, pathFor [media.MaxLayers]string) {
	if m == Field {
		return "links:" + crowd.FieldLinks, [...]string{"for-base", "for-middle", "for-top"}
	}
	return "links: {base: {capacity: 1Mbps}, middle: {capacity: 3Mbps}}\n", [...]string{"base", "middle", ""}
}
