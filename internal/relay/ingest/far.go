package ingest

import "time"

const (
	// A frame's age counts the whole round trip of each hop. From farTrip, too little is left to encode it and bring it to a viewer.
	farTrip = 300 * time.Millisecond
	// A stock encoder's frames are dated from when they left it, so they have the time of their encoding too.
	farStockTrip = 330 * time.Millisecond
	// tripMemory outlasts a stall or a queue, which are no distance.
	tripMemory = 10 * time.Second
)

// Far reports whether a sender is too far away for its video to be shown live. Until it has answered a Ping or repeated a packet, the handshake tells.
func (s *Session) Far() bool {
	if s.foreign != nil {
		return s.foreign.trip.least() >= farStockTrip
	} else if s.trips.Known() {
		return s.trips.Value() >= farTrip
	}
	return s.Terms.RoundTrip >= farTrip
}
