// Package upload sends a camera's layers on one session: from a publisher over
// its uplink, or from a relay to another that pulls them.
package upload

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Source is a publisher's video, and what it has learnt of its uplink. It
// outlives the sessions that send it.
type Source struct{}

// NewSource returns the Source for one run of an encoder.
func NewSource(codec media.Codec, random *rand.Rand) *Source { return &Source{} }

// Write takes a frame, whose Data it does not keep. Advance the senders after it.
func (s *Source) Write(now units.Instant, frame media.Frame) {}

// Carried returns how many layers, from Base upward, the uplink has room for.
func (s *Source) Carried() int { return 0 }

// Config is what a Sender is made from.
type Config struct {
	Session session.ID
	Terms   session.Terms
	Out     session.Sender
}

// Sender is the sending end of one Publish or Pull session.
type Sender struct{ Config }

// Publish returns the sender for a publisher's session. It answers Pings at
// once, but sends no video until Start or Continue.
func Publish(c Config, source *Source) *Sender { return &Sender{c} }

// Serve returns the sender for a Pull session. It sends the layers that the far
// end wants, as they come: Advance it whenever one of their tracks has grown,
// or the camera's Ladder may have changed.
func Serve(c Config, camera *media.Camera) *Sender { return &Sender{c} }

// Start makes a publisher's session carry the video from the next keyframes,
// and state epoch in its Pongs and Ladders. Call Advance after it.
func (s *Sender) Start(now units.Instant, epoch control.Epoch) {}

// Continue is Start for a handover. It goes on from where the source's last
// sender stopped, with enough overlap for the relay to prove that no frame is
// missing, so no keyframe is needed.
func (s *Sender) Continue(now units.Instant, epoch control.Epoch) {}

// Stop makes a publisher's session a standby again. It still repairs what it sent.
func (s *Sender) Stop() {}

// Receive takes RTCP from the far end. It acts on Ping and Want, and ignores
// other control messages. Call Advance after it.
func (s *Sender) Receive(now units.Instant, datagram []byte) {}

// Advance sends what is due, and returns when to call it again.
func (s *Sender) Advance(now units.Instant) units.Instant { return units.Never }

// Layers returns the layers being sent, or about to be.
func (s *Sender) Layers() media.LayerSet { return 0 }

// Keyframes returns the layers on which this end or the far one is waiting for
// a keyframe. A layer stays in it until one comes: rationing is the caller's job.
func (s *Sender) Keyframes() media.LayerSet { return 0 }

// Confirmed returns when the newest packet that the far end has reported was
// sent, or zero. It stands still if either direction is cut.
func (s *Sender) Confirmed() units.Instant { return 0 }
