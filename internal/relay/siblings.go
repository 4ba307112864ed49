package relay

import "github.com/steadycast/steadycast/internal/session"

// Siblings is the other Relays of a process that has several loops. Each has
// cameras of its own, and peers on other machines only, so none ever stands by
// or vouches for one that would die with it. All that they share is the
// machine's Capacity, and the sites' budgets.
type Siblings interface {
	// Name tells this Relay from the others.
	Name() string
	// Hold says what this one now holds of the Capacity, and Held what the others do.
	Hold(Seats)
	Held() Seats
	// Lends reports whether a camera publishes to a sibling, if anywhere. Its viewers
	// here are those whom that had too many of, and it is pulled from Sibling.
	Lends(camera string) bool
}

// Sibling is dialled to reach the one that lends a camera.
const Sibling session.Address = "sibling"

// Seats is a part of a relay's capacity.
type Seats struct {
	Taken int
	Kept  int // for the standbys of a neighbour that fails
}

type onlyChild struct{}

func (onlyChild) Name() string      { return "" }
func (onlyChild) Lends(string) bool { return false }
func (onlyChild) Hold(Seats)        {}
func (onlyChild) Held() Seats       { return Seats{} }
