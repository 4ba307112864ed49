package placement

import "cmp"

// Grade is all that a route depends on in a Relay, apart from its place in the order and the sum of the relays' Room.
// Loads change with every beat, and grades seldom do.
type Grade struct {
	open, short, free bool
	room              int8 // its sign
}

// Grade returns the relay's.
func (r Relay) Grade() Grade {
	return Grade{r.Open, r.Short, r.Free > 0, int8(cmp.Compare(r.Room, 0))}
}
