package relay

import (
	"strings"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/mesh"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// MeshSuffix ends what stands for the camera, in the offer of a session that carries the Bus.
const MeshSuffix = "-mesh"

// IsMesh reports whether an offer is for such a session.
func IsMesh(r session.Request) bool { return IsNeighbour(r) && strings.HasSuffix(r.Camera, MeshSuffix) }

// direct joins a relay to its mesh.Mesh, which is the Bus that all its parts use.
type direct struct {
	*mesh.Mesh
	r        *Relay
	peersOf  uint64        // the version of the cluster's membership that the Mesh has
	regained units.Instant // the relay's, when the Mesh was last told
	heard    Heard
}

// Heard counts the messages that a relay has taken from others, by whichever way they came.
type Heard struct{ Presence, RateGroups, OtherGroups, Other int64 }

func (h *Heard) note(subject string) {
	switch {
	case strings.HasPrefix(subject, cluster.Subject):
		h.Presence++
	case share.IsRateSubject(subject):
		h.RateGroups++
	case strings.HasPrefix(subject, share.Subject):
		h.OtherGroups++
	default:
		h.Other++
	}
}

func newDirect(now units.Instant, r *Relay, broker session.Bus) *direct {
	d := &direct{r: r}
	d.Mesh = mesh.New(now, mesh.Config{
		Self: r.config.Address, Shell: d, Broker: broker, Heard: r.hear, Told: r.config.Told, Crowded: r.pressure.crowded,
		Local: share.IsRateSubject, Far: r.far, // viewers behind one bottleneck are served from one region
		Joined: func(now units.Instant, peer session.Address) { r.cluster.Greet(now, peer) },
	})
	d.SetPeers(now, r.config.Peers)
	return d
}

// Tell sends a message to the Config.Told of a peer, and reports whether there is a direct session to carry it.
func (m *machine) Tell(now units.Instant, peer session.Address, message []byte) bool {
	return m.direct.Tell(now, peer, message)
}

// Dial implements mesh.Shell.
func (d *direct) Dial(relay session.Address) session.ID {
	id := d.r.shell.Dial(relay, session.Request{Role: session.Pull, Camera: noCamera + MeshSuffix, Steered: true, Insist: true, Purpose: session.Standby})
	d.r.carry(id, meshSession{d.Mesh, id})
	return id
}

// Send implements mesh.Shell.
func (d *direct) Send(id session.ID, head, body []byte) {
	d.r.guard(id, func() { d.r.shell.Send(id, head, body) })
}

// Close implements mesh.Shell.
func (d *direct) Close(id session.ID) {
	d.r.drop(id)
	d.r.config.Guard.Try(id, func() { d.r.shell.Close(id) })
}

// advance comes last in the relay's turn, and sends what that has published.
func (d *direct) advance(now units.Instant) units.Instant {
	r := d.r
	if version := r.cluster.Version(); version != d.peersOf {
		d.peersOf = version
		d.SetPeers(now, r.Peers())
	}
	if d.regained != r.reach.regained {
		d.regained = r.reach.regained
		d.Retry(now)
	}
	return d.Advance(now)
}

// meshSession is the party to a session of the Mesh, whichever end dialled.
type meshSession struct {
	mesh *mesh.Mesh
	id   session.ID
}

func (s meshSession) opened(now units.Instant, _ session.Terms) { s.mesh.Opened(now, s.id) }
func (s meshSession) ended(now units.Instant)                   { s.mesh.Closed(now, s.id) }
func (s meshSession) receive(now, _ units.Instant, datagram []byte) {
	s.mesh.Receive(now, s.id, datagram)
}

// Heard implements session.Server.
func (r *Relay) Heard(now units.Instant, subject string, message []byte) {
	r.config.Guard.Try(0, func() { // every relay is sent the same message
		if r.direct.IsNews(now, subject, message) {
			r.hear(now, subject, message)
		}
	})
}
