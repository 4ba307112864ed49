// Package ingest turns one session's packets, from a publisher or from a relay
// nearer the camera, into a media.Camera: in order, repaired, and on one clock.
package ingest

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Config is what a Session is made from.
type Config struct {
	Session session.ID
	Terms   session.Terms
	// Steered says that the sender speaks the control protocol, as Steadycast's
	// publishers and relays do.
	Steered bool
	Out     session.Sender
	Rand    *rand.Rand
	Counts  *Counts // shared by all of a relay's sessions
}

// Counts is what sessions have taken in, and what they have dropped and why.
type Counts struct {
	Packets int64
	Bytes   units.Bytes
	// Repaired packets filled a hole. Lost ones were given up.
	Repaired, Lost int64
	// The reasons for a drop.
	Malformed, UnknownStream, Duplicate, Undecodable, Overflow int64
}

// Session is the receiving end of one Publish or Pull session.
type Session struct{ Config }

// New returns the receiving end of a session that has just opened. It keeps
// the sender's clock from the start, but writes nothing until Attach.
func New(now units.Instant, c Config) *Session { return &Session{c} }

// Attach makes the session write to camera, or with nil stop writing. Call
// Advance after it.
//
// Several sessions may write one camera, as in a handover: each packet is taken
// from whichever has it first. But a session on another timeline empties the
// camera and makes it its own, and the others then write nothing until they
// are attached again.
func (s *Session) Attach(camera *media.Camera) {}

// Want tells the relay at the far end of a Pull session which layers to send.
// Call Advance after it.
func (s *Session) Want(now units.Instant, layers media.LayerSet) {}

// Receive takes one datagram. It acts on Pong and Ladder, and ignores other
// control messages. Call Advance after it.
func (s *Session) Receive(now, arrived units.Instant, datagram []byte) {}

// Advance sends what is due, and returns when to call it again.
func (s *Session) Advance(now units.Instant) units.Instant { return units.Never }

// Grown returns the layers whose tracks have grown since it was last called.
// Both Receive and Advance can grow them.
func (s *Session) Grown() media.LayerSet { return 0 }

// Broken returns the layers that are arriving but cannot go on without a
// keyframe. Asking for one is the caller's job, since it is rationed.
func (s *Session) Broken(now units.Instant) media.LayerSet { return 0 }

// RequestKeyframe sends one PLI for a layer.
func (s *Session) RequestKeyframe(layer media.Layer) {}

// Epoch returns the epoch that the sender last stated, which is Standby until
// a steered publisher starts on this session.
func (s *Session) Epoch() control.Epoch { return control.Standby }
