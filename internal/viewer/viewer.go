// Package viewer watches one camera at a time across sessions: it connects,
// keeps a standby, and fails over. It does no I/O.
package viewer

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Config is what a Viewer is made from.
type Config struct {
	Camera string
	// Relays are some relays of the cluster, in any order. One is enough: it names others.
	Relays []session.Address
	// ReportsPerSecond is the rate of transport-wide feedback. Zero means 20.
	ReportsPerSecond int
	// Deliver is given each frame that is whole, fresh and decodable. The
	// frame's Data is valid until it returns. It must not call the Viewer.
	Deliver func(now units.Instant, frame media.Frame, from Source)
	Rand    *rand.Rand
}

// Source says where a frame came from.
type Source struct {
	Camera  string
	Relay   session.Address
	Session session.ID
}

// Stats is how watching is going.
type Stats struct {
	Camera         string
	Relay, Standby session.Address // empty while there is none
	Layer          media.Layer     // of the last frame delivered
	Why            control.Why     // as the relay last said
	RTT            time.Duration
	Frames         int64
	Bytes          units.Bytes
	Failovers      int
	// Refusal is why the last offer failed, until one succeeds. After
	// session.Denied the viewer has given up.
	Refusal *session.Refusal
}

// Viewer is a session.Machine.
type Viewer struct{}

// New returns a viewer that connects at its first Advance.
func New(c Config, shell session.Shell) *Viewer { return &Viewer{} }

// Hop leaves the camera being watched for another. Call Advance after it.
func (v *Viewer) Hop(now units.Instant, camera string) {}

// Close ends all sessions, for good.
func (v *Viewer) Close() {}

// Stats returns how watching is going.
func (v *Viewer) Stats() Stats { return Stats{} }

// Opened implements session.Machine.
func (v *Viewer) Opened(now units.Instant, id session.ID, terms session.Terms) {}

// Closed implements session.Machine.
func (v *Viewer) Closed(now units.Instant, id session.ID, why session.Refusal) {}

// Receive implements session.Machine.
func (v *Viewer) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {}

// Advance implements session.Machine.
func (v *Viewer) Advance(now units.Instant) units.Instant { return units.Never }
