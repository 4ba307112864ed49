package client

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Network changes how a client reaches relays, and how its clock errs. The
// zero value is right for all but tests, private certificate authorities and plain HTTP.
type Network struct {
	// HTTP carries the signalling. On http://, a token follows a challenge on the same connection.
	// So one that is no *http.Transport must be built on one that keeps connections alive.
	HTTP http.RoundTripper
	// PlainHTTP lets the token go to http:// relays on other machines, as STEADYCAST_PLAIN_HTTP=true does.
	// That spares them certificates. It is off because anybody on the way can read the token, so turn it on
	// only in a network that you trust. See journal/proved-connections.md.
	PlainHTTP bool
	// ClockOffset and ClockDriftPPM make the client's clock wrong, and fast or
	// slow. The times in Frames stay true.
	ClockOffset   time.Duration
	ClockDriftPPM float64
}

// guarded returns the way to the relays of the cluster that the given ones belong to.
func (n Network) guarded(given ...session.Address) (http.RoundTripper, error) {
	const variable = "STEADYCAST_PLAIN_HTTP"
	switch value := os.Getenv(variable); strings.ToLower(value) { // as the commands read it
	case "true", "1", "yes":
		n.PlainHTTP = true
	case "false", "0", "no", "":
	default:
		return nil, fmt.Errorf("%s is %q; give true or false", variable, value)
	}
	return whip.TrustGiven(given, n.PlainHTTP).Guard(n.HTTP), nil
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
