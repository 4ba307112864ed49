package client

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/modem"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Network changes how a client reaches relays, and how its clock errs. The
// zero value is right for all but tests, private certificate authorities, plain HTTP and modems.
type Network struct {
	// HTTP carries the signalling. On http://, a token follows a challenge on the same connection.
	// So one that is no *http.Transport must be built on one that keeps connections alive.
	HTTP http.RoundTripper
	// PlainHTTP lets the token go to http:// relays on other machines, as STEADYCAST_PLAIN_HTTP=true does.
	// That spares them certificates. It is off because anybody on the way can read the token, so turn it on
	// only in a network that you trust. See journal/decisions/access/proved-connections.md.
	PlainHTTP bool
	// Paths, if there are any, are used side by side in place of the system's route. With two modems, a van's time
	// without a picture fell from 4.6% to 0.67%. There are none by default, since only the program knows which
	// interfaces may carry video. An HTTP of the program's own keeps to its own route. See journal/decisions/layers/two-modems.md.
	Paths []Path
	// ClockOffset and ClockDriftPPM make the client's clock wrong, and fast or
	// slow. The times in Frames stay true.
	ClockOffset   time.Duration
	ClockDriftPPM float64
}

// guarded returns the way to the relays of the cluster that the given ones belong to.
func (n Network) guarded(modems modem.Set, given ...session.Address) (http.RoundTripper, error) {
	const variable = "STEADYCAST_PLAIN_HTTP"
	switch value := os.Getenv(variable); strings.ToLower(value) { // as the commands read it
	case "true", "1", "yes":
		n.PlainHTTP = true
	case "false", "0", "no", "":
	default:
		return nil, fmt.Errorf("%s is %q; give true or false", variable, value)
	}
	trust := whip.TrustGiven(given, n.PlainHTTP)
	if len(modems) > 0 {
		trust.Over(modems.Dial)
	}
	return modems.Witness(trust.Guard(n.HTTP), whip.IsRelays), modems.Check()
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
