package probe

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// Fastest is the most that a feed pads at. It is faster than any layer that a media.Track can hold.
const Fastest = 100 * units.Mbps

// Cluster tells the pacer to send at exactly Rate, filling the gaps between video
// packets with padding. The zero Cluster is none.
type Cluster struct {
	ID    path.TrainID
	Rate  units.Bitrate
	Until units.Instant
	// Size, if set, ends it once so much has been sent. A short one may have to wait
	// for the packet before it, so a time alone would not say how much that is.
	Size units.Bytes
	// Guard, if set, asks for a silence before each video packet as long as the
	// packet would take at this rate. A policer of at least that rate then has
	// the tokens for it, and drops only padding.
	Guard units.Bitrate
	// Drain, if set, is the link's rate. What follows the cluster waits until the
	// queue that it made has gone, or that would stand for as long as the link is full.
	Drain units.Bitrate
	// Coarse says that its delays are read as means over tens of milliseconds.
	// On a fast link its packets may then leave a few at a time.
	Coarse bool
	// Clocked says that over TCP the padding waits for room in the congestion window. Video then never
	// waits behind it, and the window, being full, grows.
	Clocked bool
	// Plain says that its packets are to be read as video is. It goes on for seconds, at a rate that the link should carry.
	Plain bool
	// Packet is the size of the padding packets.
	Packet units.Bytes
}
