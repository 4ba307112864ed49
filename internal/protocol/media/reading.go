package media

import "github.com/steadycast/steadycast/internal/base/units"

// Reading is what a camera's clock was found to read, some time after this relay asked.
//
// A relay that is paused may lose that time from its own clock, which therefore counts too little
// and never too much. So a Reading bounds the camera's clock at any instant before Asked, whatever
// pauses there were, and at none after it.
type Reading struct {
	Asked units.Instant // zero if there is no reading
	Clock Timestamp
	// From is set if the clock is not the camera's but that of the relay which stamps its frames, and may
	// have stood still. A reading then dates only the frames that were stamped after it: those from this timestamp on.
	From Timestamp
}

// Before returns the most that the camera's clock can have read at an instant,
// or false unless that was before the reading was asked for.
func (r Reading) Before(at units.Instant) (Timestamp, bool) {
	return r.Clock.AtMost(at.Sub(r.Asked)), at < r.Asked
}

// Readings is how a relay proves what it tells others of a camera's clock.
// The zero Readings is that of the camera itself, which need ask nobody.
type Readings struct {
	// Remote says that the clock is on another machine. Newest is then the last word from there, and otherwise has only its From.
	Remote bool
	Newest Reading
	// Wanted is when the last question came whose asker is waiting for a reading.
	Wanted units.Instant
}

// Awaited reports whether somebody is waiting for a newer reading.
func (r *Readings) Awaited() bool { return r.Remote && r.Wanted != 0 && r.Wanted >= r.Newest.Asked }

// Take keeps a reading of a remote clock, unless a later one has come.
func (r *Readings) Take(reading Reading) {
	if r.Remote && reading.Asked > r.Newest.Asked {
		r.Newest = reading
	}
}
