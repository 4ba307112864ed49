// Package playout turns one viewer session's packets into frames that are
// whole, fresh and decodable.
package playout

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Gate has the last word on which frames are shown. One Gate serves all of a
// viewer's sessions for one camera, so time cannot go back at a failover, and
// a new session need not wait to learn the clock. The zero Gate is ready to use.
type Gate struct{}

// Config is what a Session is made from.
type Config struct {
	Session session.ID
	Terms   session.Terms
	Out     session.Sender
	Gate    *Gate
	// ReportsPerSecond is the rate of transport-wide feedback. Zero means 20.
	ReportsPerSecond int
	// Deliver is given each frame that passes the gate, from Receive or Advance.
	// Its Data is valid until it returns, and its Layer is the newest Pong's.
	Deliver func(now units.Instant, frame media.Frame)
}

// Session is the receiving end of one Watch session.
type Session struct{ Config }

// New returns the receiving end of a session that is being activated. Its first
// frame will be a keyframe. To stop it, stop calling it.
func New(now units.Instant, c Config) *Session { return &Session{c} }

// Receive takes one datagram. The caller sends the Pings; Receive learns the
// camera's clock from their Pongs, and ignores other control messages. Call
// Advance after it.
func (s *Session) Receive(now, arrived units.Instant, datagram []byte) {}

// Advance sends what is due, and returns when to call it again.
func (s *Session) Advance(now units.Instant) units.Instant { return units.Never }

// RTT returns the smoothed round trip to the relay.
func (s *Session) RTT() time.Duration { return 0 }
