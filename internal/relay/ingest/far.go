package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A frame's age counts the whole round trip of each hop. From farTrip, too little is left to encode it and bring it to a viewer.
	farTrip = 300 * time.Millisecond
	// A stock encoder's frames are dated from when they left it, so they have the time of their encoding too.
	farStockTrip = 330 * time.Millisecond
	// A camera of ours is near as far as that too, if its encoder is so quick that its frames come younger than farAge.
	farAge = 350 * time.Millisecond
	// tripMemory outlasts a stall or a queue, which are no distance.
	tripMemory = 10 * time.Second
)

// Far reports whether a sender is too far away for its video to be shown live. Until it has answered a Ping or repeated a packet, the handshake tells.
func (s *Session) Far() bool {
	if s.foreign != nil {
		return s.foreign.trip.least() >= farStockTrip
	} else if s.trips.Known() {
		quick := s.ages.Known() && s.ages.Value() < farAge
		return s.trips.Value() >= farStockTrip || s.trips.Value() >= farTrip && !quick
	}
	return s.Terms.RoundTrip >= farTrip
}

// noteAge takes the end of a frame of a steered sender.
func (s *Session) noteAge(arrived units.Instant, stamp media.Timestamp) {
	if !s.time.Known() {
		return
	}
	age := arrived.Sub(s.time.Captured(arrived, stamp))
	if age < media.Deadline {
		s.timelyAt = arrived
	}
	if !s.Relayed && s.trips.Value() >= farTrip {
		s.ages.Add(arrived, age, tripMemory)
	}
}

// TimelyAt returns when the end of a steered sender's frame last came within the deadline.
func (s *Session) TimelyAt() units.Instant { return s.timelyAt }
