package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// An edge is a small cluster of its own, as a rule two relays, which dials a larger one and is never dialled.
// It pulls the cameras that its viewers want (edgepull.go), and publishes its own (uplink.go). Its clients are told of no relay outside.

// Edge is what the relays of an edge are told of it.
type Edge struct {
	Name string
	// Upstream are some relays of the cluster, or a name for all. They name others.
	Upstream []session.Address
	// Substitutes, if set, returns relays of the cluster that answer, while none of Upstream does.
	Substitutes func() []session.Address
	// Spares, if set, returns others of the cluster, while Upstream answers. They are for when that carries no video.
	Spares func() []session.Address
	// Rank, if set, returns the rank under which the cluster shows a camera of the edge's, or zero if that is not forwarded.
	Rank func(camera string) uint32
}

// gates returns the relays of the cluster at which to begin with a camera, best first.
func (e *Edge) gates(camera string) []session.Address {
	return append(placement.Order(camera, e.substitutes()), placement.Order(camera, e.Upstream)...)
}

func (e *Edge) substitutes() []session.Address {
	if e.Substitutes == nil {
		return nil
	}
	return e.Substitutes()
}

// sparesAfter is how long a camera tries the gates in vain before it tries the spares too. It outlasts a handshake by satellite.
const sparesAfter = 4 * time.Second

// spares returns those for a camera that has tried the gates in vain for so long.
func (e *Edge) spares(camera string, inVain time.Duration) []session.Address {
	if e.Spares == nil || inVain < sparesAfter {
		return nil
	}
	return placement.Order(camera, e.Spares())
}

func (m *machine) isEdge() bool { return m.config.Edge.Name != "" }

// outside reports whether this is an edge's relay, and the other is not of that edge.
func (m *machine) outside(relay session.Address) bool {
	return m.isEdge() && relay != "" && relay != m.config.Address && m.cluster.LastLoad(relay).Address == ""
}

// edgeToward returns session.Request.Edge, for an offer to a relay.
func (m *machine) edgeToward(relay session.Address) string {
	if m.outside(relay) {
		return m.config.Edge.Name
	}
	return ""
}

// butOutsiders leaves its argument as it is.
func (m *machine) butOutsiders(relays []session.Address) []session.Address {
	if !m.isEdge() {
		return relays
	}
	return slices.DeleteFunc(slices.Clone(relays), m.outside)
}
