package relay

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Siblings is the other Relays of a process that has several loops. Each has
// cameras of its own, and peers on other machines only, so none ever stands by
// or vouches for one that would die with it. All that they share is the
// machine's Capacity and Cores, and the sites' budgets.
type Siblings interface {
	// Name tells this Relay from the others.
	Name() string
	// Hold says what this one now holds of those, and Held what the others do.
	Hold(Holding)
	Held() Holding
	// Lends reports whether a camera publishes to a sibling, if anywhere. Its viewers
	// here are those whom that had too many of, and it is pulled from Sibling.
	Lends(camera string) bool
}

// Sibling is dialled to reach the one that lends a camera.
const Sibling session.Address = "sibling"

// Holding is a part of a machine.
type Holding struct {
	Taken    int     // seats
	Cores    float64 // in use
	Expected float64 // cores, once its viewers have climbed

	backings []backing // of each loop that has standbys; nobody writes to them
}

// Plus returns the two together.
func (h Holding) Plus(o Holding) Holding {
	return Holding{h.Taken + o.Taken, h.Cores + o.Cores, h.Expected + o.Expected, slices.Concat(h.backings, o.backings)}
}

func (r *Relay) hold() {
	h := Holding{Taken: r.seats.taken, Cores: r.strain.means[0].Cores, Expected: r.expected().Cores}
	if r.seats.standbys > 0 && r.config.Siblings.Name() != "" { // or there is nobody to read it
		h.backings = []backing{maps.Clone(r.seats.backing)}
	}
	r.config.Siblings.Hold(h)
}

type onlyChild struct{}

func (onlyChild) Name() string      { return "" }
func (onlyChild) Lends(string) bool { return false }
func (onlyChild) Hold(Holding)      {}
func (onlyChild) Held() Holding     { return Holding{} }
