package age

import "time"

// way keeps a longer link from being counted twice. If a new connection's timestamps carry on, what its
// link adds shows as backlog against the old baseline, and is in its own round trip too.
type way struct {
	trip, before time.Duration // round trips: this connection's, and the shortest of those that it carries on from
	known, begun bool          // this connection's, and whether it has had a picture
	compares     bool          // before is known
	least        time.Duration // of this connection's backlog
	longer       time.Duration
}

// reconnect takes whether the connection that has ended carried on from the one before.
func (w *way) reconnect(carriedOn bool) {
	switch {
	case !w.begun:
	case carriedOn && w.compares:
		*w = way{before: min(w.before, w.trip), compares: true}
	default:
		*w = way{before: w.trip, compares: w.known}
	}
}

// observe takes a picture, and returns how much of its backlog the round trip has counted. No queue that forms later is part of that.
func (w *way) observe(trip, backlog time.Duration, carriesOn, steady bool) time.Duration {
	if !w.begun || !carriesOn {
		w.least = backlog
	}
	w.trip, w.least, w.begun, w.known, w.longer = trip, min(w.least, backlog), true, w.known || steady, 0
	if carriesOn && w.compares {
		w.longer = min(w.least, max(0, trip-w.before))
	}
	return w.longer
}
