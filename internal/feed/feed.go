// Package feed is one viewer's stream: which layer it gets, at what pace, what
// is repaired and what is given up as late.
package feed

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Policy chooses a viewer's layers.
type Policy interface{}

// NewPolicy makes the Policy for one feed.
type NewPolicy func(*rand.Rand) Policy

// Config is what a Feed is made from.
type Config struct {
	Session session.ID
	Terms   session.Terms
	Steered bool // silent until a Ping with an epoch grants the lease
	Out     session.Sender
	Camera  *media.Camera
	Rand    *rand.Rand
	Policy  NewPolicy // nil, except for the lab's baselines
	Counts  *Counts   // shared by all of a relay's feeds
}

// Counts is what feeds have sent, and what they have dropped and why.
type Counts struct {
	Packets                int64
	Video, Repair, Padding units.Bytes
	LateFrames, BadReports int64
}

// Demand is what a feed needs from its camera.
type Demand struct {
	// Layers are those being sent or about to be. The relay calls Advance
	// whenever one of their tracks has grown.
	Layers media.LayerSet
	// Keyframe is the layer on which the feed is waiting for one, or NoLayer.
	// It stays set until one comes: merging and retrying are the relay's job.
	Keyframe media.Layer
	// Urgent says that the viewer has no picture, or is losing it, until then.
	Urgent bool
}

// Feed is one viewer's stream.
type Feed struct{ Config }

// New returns a feed for a session that has just opened.
func New(now units.Instant, c Config) *Feed { return &Feed{c} }

// Receive takes RTCP from the viewer, control messages included. It answers
// Ping and Status, takes Proof, and ignores other kinds. Call Advance after it.
func (f *Feed) Receive(now units.Instant, datagram []byte) {}

// Advance sends what is due, and returns when to call it again.
func (f *Feed) Advance(now units.Instant) units.Instant { return units.Never }

// Demand returns what the feed needs, as of the last Advance.
func (f *Feed) Demand() Demand { return Demand{Keyframe: media.NoLayer} }

// Epoch returns the viewer's epoch in force, which is Standby until activation.
func (f *Feed) Epoch() control.Epoch { return control.Standby }

// Delayed says that the relay was held up between from and until: the timing
// of that span is not the link's doing, and probes can wait.
func (f *Feed) Delayed(from, until units.Instant) {}

// Status returns the feed's view of the link.
func (f *Feed) Status() control.Status { return control.Status{} }
