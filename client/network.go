package client

import (
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Network changes how a client reaches relays, and how its clock errs. The
// zero value is right for all but tests and private certificate authorities.
type Network struct {
	// HTTP carries the signalling.
	HTTP http.RoundTripper
	// ClockOffset and ClockDriftPPM make the client's clock wrong, and fast or
	// slow. The times in Frames stay true.
	ClockOffset   time.Duration
	ClockDriftPPM float64
}

// skew turns true instants into a wrong clock's, and back.
type skew struct {
	offset time.Duration
	drift  float64
}

func (n Network) skew() skew {
	// Machines take the zero Instant for long ago, so no offset may reach it.
	// A clock that is behind is as wrong as one that is ahead.
	return skew{n.ClockOffset.Abs(), n.ClockDriftPPM / 1e6}
}

func (s skew) local(t units.Instant) units.Instant {
	return t.Add(s.offset + time.Duration(float64(t)*s.drift))
}

// actual rounds up, so that a machine woken at its deadline finds it due.
func (s skew) actual(t units.Instant) units.Instant {
	if t == units.Never || s == (skew{}) {
		return t
	}
	t = t.Add(-s.offset)
	return t.Add(2 - time.Duration(float64(t)*s.drift/(1+s.drift)))
}
