// Package publisher sends one camera's video across sessions: it connects,
// keeps a standby, and fails over. It does no I/O.
package publisher

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Config is what a Publisher is made from.
type Config struct {
	Camera string
	Codec  media.Codec
	Layers int // one to media.MaxLayers
	// Relays are some relays of the cluster, in any order. One is enough: it names others.
	Relays []session.Address
	// RequestKeyframe asks the encoder to make a layer's next frame a keyframe.
	// Requests are already merged and rationed. It must not call the Publisher.
	RequestKeyframe func(layer media.Layer)
	Rand            *rand.Rand
}

// Stats is how publishing is going.
type Stats struct {
	Relay, Standby session.Address // empty while there is none
	Failovers      int
	// Refusal is why the last offer failed, until one succeeds. After
	// session.Denied the publisher has given up.
	Refusal *session.Refusal
}

// Publisher is a session.Machine.
type Publisher struct{}

// New returns a publisher that connects at its first Advance.
func New(c Config, shell session.Shell) *Publisher { return &Publisher{} }

// WriteFrame sends a frame, whose Data it does not keep. All layers of one
// capture carry the same Timestamp and Captured. Call Advance after it.
func (p *Publisher) WriteFrame(now units.Instant, frame media.Frame) {}

// Close ends all sessions, for good.
func (p *Publisher) Close() {}

// Stats returns how publishing is going.
func (p *Publisher) Stats() Stats { return Stats{} }

// Opened implements session.Machine.
func (p *Publisher) Opened(now units.Instant, id session.ID, terms session.Terms) {}

// Closed implements session.Machine.
func (p *Publisher) Closed(now units.Instant, id session.ID, why session.Refusal) {}

// Receive implements session.Machine.
func (p *Publisher) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {}

// Advance implements session.Machine.
func (p *Publisher) Advance(now units.Instant) units.Instant { return units.Never }
