package client

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/modem"
)

// Path is one of a machine's ways to the relays, such as a modem. A client that is given several, up to four, spreads
// its video over them, and what is overdue on one goes again on another. Any may be absent, die, return or change its address.
type Path struct {
	// Name is that of a network interface, such as wwan0, or one of this machine's addresses.
	Name string
	// Metered keeps it for rescue: it carries video only while all the others fail to.
	Metered bool
}

// PathState says whether a Path works.
type PathState string

// The states.
const (
	PathUp     PathState = "up"     // a relay answers on it, by UDP
	PathSilent PathState = "silent" // none has yet, or for a second
	PathAbsent PathState = "absent" // the machine has no such interface or address at the moment
)

// PathStats is how a Path is doing.
type PathStats struct {
	Path
	State   PathState
	Problem string // why it is absent
	Address string // this machine's, on it
	RTT     time.Duration
	// Sent and Received are the bytes of video and feedback, with their headers, since the client began.
	Sent, Received int64
}

// CheckPaths returns the error that Watch and Publish would for these. One that is absent is no error.
func CheckPaths(paths []Path) error { return modemsOf(paths).Check() }

func modemsOf(paths []Path) (set modem.Set) {
	for _, p := range paths {
		set = append(set, &modem.Modem{Name: p.Name, Metered: p.Metered})
	}
	return set
}

// Paths returns how each of the client's Paths is doing, or nothing once it has stopped.
func (c *connection) Paths() []PathStats {
	var modems []transport.ModemStats
	if len(c.modems) == 0 || c.do(func(units.Instant) { modems = c.endpoint.Modems() }) != nil {
		return nil
	}
	var paths []PathStats
	for i, m := range modems {
		p := PathStats{Path: Path{c.modems[i].Name, c.modems[i].Metered}, State: PathSilent, Sent: int64(m.Sent), Received: int64(m.Received)}
		at, absent := c.modems[i].Locate()
		if absent == nil {
			p.Address = at.Addr.String()
		}
		if err := cmp.Or(absent, m.Refused); err != nil {
			p.State, p.Problem = PathAbsent, err.Error()
		} else if m.Up {
			p.State, p.RTT = PathUp, m.RTT
		}
		paths = append(paths, p)
	}
	return paths
}
