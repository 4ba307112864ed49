package control

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Need goes up a Pull session ten times a second. It carries the merged
// keyframe requests of everyone behind it, to be rationed at the camera's relay.
type Need struct {
	From    session.Address `json:"from"`
	Viewers int             `json:"viewers,omitempty"`
	// Playing are the layers on which someone's picture stops if the session's does.
	Playing media.LayerSet `json:"playing,omitempty"`
	// Wanted are the layers on which someone is waiting for a keyframe, and
	// Urgent those on which someone has no picture until then.
	Wanted media.LayerSet `json:"wanted,omitempty"`
	Urgent media.LayerSet `json:"urgent,omitempty"`
	// Link is given by an edge, whose pulls share one though they are from several relays.
	Link *SharedLink `json:"link,omitempty"`
	// RTTMs is the pull's round trip. An edge gives it, if it is too long for one within a region.
	RTTMs int `json:"rtt_ms,omitempty"`
	// Contender is the puller's own publisher, if it may have a rival. It asks for the other's.
	Contender Contender `json:"contender,omitzero"`
	// OutrankedOnEdge says that an edge behind the puller has a publisher of that name, which it would forward had it not given way.
	OutrankedOnEdge bool `json:"outranked_on_edge,omitempty"`
}

// SharedLink is all the video that crosses an edge's link in one direction.
type SharedLink struct {
	Rate   units.Bitrate  `json:"rate,omitempty"`
	Layers media.LayerSet `json:"layers,omitempty"`
	// Fewest is how many layers there is room for, of the watched camera that has fewest. It is zero if none lacks any.
	Fewest int `json:"fewest,omitempty"`
	// Turn says that this session may probe for a higher layer.
	Turn bool `json:"turn,omitempty"`
	// Turns is how many senders of this relay have their turn together.
	Turns int `json:"-"`
}

// Supply goes down a Pull session ten times a second.
type Supply struct {
	// Flowing says that the relay is getting the camera's video, and Origin
	// that it gets it from the camera itself.
	Flowing bool `json:"flowing,omitempty"`
	Origin  bool `json:"origin,omitempty"`
	// Heir is the camera's standby, and Leaving says that it is about to go there.
	Heir    session.Address `json:"heir,omitempty"`
	Leaving bool            `json:"leaving,omitempty"`
	// Refuge is where it would go if its whole region failed. Only other regions are told.
	Refuge session.Address `json:"refuge,omitempty"`
	// Head is the relay of the puller's region to take the layers from, if the camera is in another.
	Head session.Address `json:"head,omitempty"`
	// Nearer is a better relay to pull from. Only an edge is told, since it does not hear where cameras are.
	Nearer session.Address `json:"nearer,omitempty"`
	// Late is why nothing flows, if the camera is withheld as late. Only an edge is told, whose viewers cannot come to its relay.
	Late *media.SourceDelay `json:"late,omitempty"`
	// Contender answers that of a Need.
	Contender Contender `json:"contender,omitzero"`
	// Publishers is left out if there is only one, with no name or rank, and the cluster has no edge.
	Publishers *Publishers `json:"publishers,omitempty"`
}
