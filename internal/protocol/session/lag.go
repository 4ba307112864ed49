package session

import "time"

const (
	// A round trip is slow if it takes slowTrip, or else queuedTrip and twice the dialler's best.
	slowTrip, queuedTrip = 450 * time.Millisecond, 300 * time.Millisecond
	// However slow the path, a lost packet is worth repeating after longestSpacing.
	longestSpacing = 2 * time.Second
)

// Lag is how long a session's round trips take its dialler. ICE's checks and DTLS's flights are
// repeated quickly, for the sake of lossy paths. Behind a queue, those of a crowd would keep it full.
type Lag struct {
	// Best is the least round trip of any of the dialler's sessions. It tells a queue from a long way.
	Best         *time.Duration
	before, last time.Duration
}

// Add takes a round trip.
func (l *Lag) Add(trip time.Duration) {
	if l.before, l.last = l.last, trip; trip > 0 && (*l.Best == 0 || trip < *l.Best) {
		*l.Best = trip
	}
}

// Spacing returns how long to leave between two packets that ask the same: usual, or
// the round trip if the last two were slow. One alone may have lost a packet.
func (l Lag) Spacing(usual time.Duration) time.Duration {
	if trip := min(l.before, l.last); trip >= slowTrip || trip >= queuedTrip && trip >= 2**l.Best {
		return min(trip, longestSpacing)
	}
	return usual
}

// Doubles reports whether a handshake should wait twice as long before each
// further repeat. Its last round trip may have been the first to meet a queue.
func (l Lag) Doubles() bool { return l.last >= slowTrip }

// Roomy reports whether a TLS handshake, if there was one, took hardly longer than a round trip. Its
// server sends some 4 kB at once, which a link of under 2 Mbps would hold up, and a short queue or a small bucket drop.
func Roomy(tls, roundTrip time.Duration) bool { return tls > 0 && tls < roundTrip+15*time.Millisecond }
