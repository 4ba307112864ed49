package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/uplink"
)

// Policy chooses one viewer's layers. Selector is the one that ships; the lab
// has others to compare it with.
type Policy interface {
	// Report takes the news in one report, which the gauge has already taken.
	Report(now units.Instant, samples []path.Sample, g *path.Gauge)
	// Decide is called after each report, and at the last Decision's Next.
	Decide(now units.Instant, v *View) Decision
	// Stalled says that the relay did not run for a span.
	Stalled(from, until units.Instant)
	// Interrupt says that what was sent in a span cannot be timed, which spoils a probe: its
	// reports are unread, it went to an address that the viewer has left, or TCP holds it.
	Interrupt(from, until units.Instant)
	// Save returns what was learnt of the link, and Resume takes it up on
	// another relay.
	Save() []byte
	Resume(now units.Instant, saved []byte)
	// Describe fills in the estimator's part of a Status.
	Describe(*control.Status)
}

// View is how the feed stands.
type View struct {
	Trains  *probe.Quota
	Ladder  media.Ladder
	Gauge   *path.Gauge
	Beat    *uplink.Clock
	Sending media.Layer // NoLayer while waiting for a keyframe
	Cap     media.Layer // the highest that the viewer wants, and its site allows
	Site    Site
	// Spare is how much longer the next packet could take and still be on time.
	Spare time.Duration
	// Room is how long a frame may take to cross the link when no queue is ahead of it.
	Room time.Duration
	// Reserved is how much of that is for the parity that follows a frame.
	Reserved time.Duration
	// KeyframeRoom is how long each layer's keyframes may take, and yet surely be on time.
	KeyframeRoom [media.MaxLayers]time.Duration
	// Late is a layer above the base whose keyframes have proved to be late, or zero.
	Late media.Layer
	// KeyframeDue is when the layer being sent will next have one, if it has kept a period so far.
	KeyframeDue units.Instant
	// Backlog is how much longer than usual it has waited at the relay.
	Backlog time.Duration
	// Broken is when a frame was last given up, for a reason other than the
	// relay's own delay.
	Broken units.Instant
	// Missed is how many keyframes in a row were too old to start a stopped picture from.
	Missed int
	// Deaf says that the relay has long been reading reports late.
	Deaf bool
	// Measuring says that the feed has padding of its own on the link, which a probe would spoil.
	Measuring bool
	// Handshake is until when one of the viewer's, with another relay, may be on the link.
	Handshake units.Instant
}

// Site is what the viewer's address says of its link.
type Site struct {
	Lone     bool        // nobody else at this relay has that address
	Shared   bool        // with other viewers
	Budgeted bool        // and its capacity is known
	Allowed  media.Layer // by that budget; NoLayer until it has said
}

// Decision is what the feed is to do.
type Decision struct {
	Layer media.Layer // NoLayer: send no video
	// Urgent says that the layer being sent is doing harm: switch at the first
	// keyframe, without finishing what is waiting.
	Urgent bool
	// Pace is the rate at which the link is known to take packets. If Tight it
	// takes no more, so a keyframe gains nothing by going faster.
	Pace  units.Bitrate
	Tight bool
	// Shared says that a Tight pace is only a share of a link that is faster, so
	// a frame that would be late does gain.
	Shared bool
	// Even says that the link drops bursts of any size.
	Even  bool
	Train probe.Order
	// Bearable, if set, ends the train once it would have built so much queue on a link that is Tight.
	Bearable time.Duration
	Why      control.Why
	// Scarce says that the link's losses are of our own making, so parity would only add to them.
	Scarce bool
	// Witness says that the viewer has itself seen signs of others on its link.
	Witness bool
	Next    units.Instant
}
