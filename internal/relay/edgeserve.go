package relay

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// The cluster does not trust an edge. Its pull may ask for layers and keyframes, as a viewer could.
// It cannot speak as a relay, displace a publisher, or have the camera moved or spread.

// EdgePrefix, before an edge's name, stands for all its relays in a Link.
const EdgePrefix = "edge:"

// fromEdge is what a downstream keeps of the edge that dialled it.
type fromEdge struct {
	name  string          // from its token; empty for a relay of the cluster
	relay session.Address // by its own word, which is repeated only to that edge
	head  bool            // it takes the layers for all of the edge's relays
	// displaced is the run of a publisher there, by its own word, and displacedBy the one that it gave way to.
	displaced, displacedBy control.Run
	spare                  bool // it has such a one, and may forward the camera
}

// believed returns as much of a Need as the cluster acts on.
func (e *fromEdge) believed(need control.Need) control.Need {
	const longestAddress = 256
	if e.name == "" {
		return need
	}
	e.displaced, e.displacedBy = need.Contender.Run, need.Contender.YieldsTo
	if len(need.From) <= longestAddress {
		e.relay = need.From
	}
	return control.Need{
		From: session.Address(EdgePrefix + e.name), Viewers: min(max(need.Viewers, 0), 1),
		Playing: need.Playing, Wanted: need.Wanted, Urgent: need.Urgent, Link: need.Link, RTTMs: need.RTTMs,
	}
}

// edgesRivals is what edges have said of publishers with a camera's name, which they do not forward.
type edgesRivals struct {
	edgeSpareUntil   units.Instant // one will be forwarded once the holder has stopped
	edgeContestUntil units.Instant // one has lost to edgeContestFor, on the same edge
	edgeContestFor   control.Run
}

func (c *camera) passToForward(edge string) (token.Pass, bool) {
	for _, pass := range c.r.cluster.Edges() {
		if pass.Edge == edge && pass.MayPublish(c.name) {
			return pass, true
		}
	}
	return token.Pass{}, false
}

// noteEdgesSpare follows a Need. Its word stands for as long as the edge may take to begin forwarding.
func (c *camera) noteEdgesSpare(now units.Instant, e *fromEdge) {
	if e.spare = false; e.displaced == 0 || e.displacedBy == 0 {
		return
	}
	if _, e.spare = c.passToForward(e.name); e.spare {
		c.edgeSpareUntil = now.Add(cluster.ExpectedFor)
	}
}

// noteEdgesRival takes a publisher's Pong.
func (s *source) noteEdgesRival(now units.Instant, body []byte) {
	if !s.relayed {
		return
	}
	if pong, err := control.ParsePong(body); err == nil && pong.Contested && s == s.camera.publisher() {
		s.camera.edgeContestUntil, s.camera.edgeContestFor = now.Add(goneAfter), s.run
	}
}

// expectEdgesNext is for a publisher's session that ends. An edge closes one run's before it opens that of the run which takes over.
func (s *source) expectEdgesNext(now units.Instant) {
	r := s.camera.r
	if !s.relayed || now.Sub(s.heard) > standbySilence {
		return
	}
	if r.betweenRuns == nil {
		r.betweenRuns = map[string]units.Instant{}
	}
	maps.DeleteFunc(r.betweenRuns, func(_ string, until units.Instant) bool { return now >= until })
	r.betweenRuns[s.camera.name] = now.Add(cluster.ExpectedFor)
}

// withEdgesRivals names, for want of any other rival, one that an edge would forward had it not given way to the holder.
// It also says whether the holder has one on its own edge.
func (c *camera) withEdgesRivals(now units.Instant, all control.Publishers) control.Publishers {
	all.ContestedOnEdge = now < c.edgeContestUntil && c.edgeContestFor == all.Holder.Run ||
		slices.ContainsFunc(c.downstreams, func(d *downstream) bool { return d.need.OutrankedOnEdge })
	for _, d := range c.downstreams {
		if e := d.edge; e.displaced != 0 && e.displacedBy == all.Holder.Run && len(all.Others) == 0 {
			if pass, ok := c.passToForward(e.name); ok {
				all.Others = append(all.Others, control.Publisher{Name: clipName(pass.Subject), Run: e.displaced, Rank: pass.Rank})
			}
		}
	}
	return all
}

// outrankedOnEdge is for the Need of a relay that only pulls the camera, since the camera's own relay does not hear that edge.
// Each such relay has a pull of its own to the camera's, so the word need not be passed on.
func (c *camera) outrankedOnEdge(now units.Instant) bool {
	return !c.local(now) && slices.ContainsFunc(c.downstreams, func(d *downstream) bool { return d.edge.spare })
}

func (m *machine) judgeEdgePull(camera string) *session.Refusal {
	switch {
	case m.Publishes(camera):
	case m.draining():
		return busy("this relay is shutting down")
	case m.reach.cutOff:
		return busy("this relay is cut off from the others")
	}
	return nil
}

// tellEdge makes a Supply fit for an edge. If this relay can no longer serve it, the pull is closed.
func (d *downstream) tellEdge(now units.Instant, supply *control.Supply) {
	c, r := d.camera, d.camera.r
	if !supply.Flowing && r.judgeEdgePull(c.name) != nil {
		r.close(now, d.id)
		return
	}
	if delay := c.video.Delay(now); !supply.Flowing && delay.Withheld() {
		supply.Late = &delay
	}
	supply.Head = c.headOf(now, d.edge.name)
	if r.far(supply.Heir) && !supply.Origin {
		supply.Heir = ""
	}
	if nearest := c.nearestForEdge(now, time.Duration(d.need.RTTMs)*time.Millisecond); nearest != r.config.Address {
		supply.Nearer = nearest
	}
}

// nearestForEdge returns the camera's relay, or if that is in another region, the first in this one.
// An edge whose round trip shows it to be of some other region would gain nothing by way of this one.
func (c *camera) nearestForEdge(now units.Instant, rtt time.Duration) session.Address {
	r, origin := c.r, c.origin(now)
	if r.far(origin) && rtt <= r.distance(origin)/2 {
		if near := r.fleet(now, c.order()).Near(r.config.Zone); len(near) > 0 {
			return near[0].Address
		}
	}
	return origin
}

// headOf is chooseHeads for one edge.
func (c *camera) headOf(now units.Instant, edge string) session.Address {
	var chosen *fromEdge
	for _, d := range c.downstreams {
		if e := &d.edge; e.name == edge {
			if d.need.Viewers > 0 && now.Sub(d.heard) < dryAfter && (chosen == nil || e.head) {
				chosen = e
			}
			e.head = false
		}
	}
	if chosen == nil {
		return ""
	}
	chosen.head = true
	return chosen.relay
}

// unlessBeyondAnEdge takes back the denial of a camera that a silent edge may have. One that is heard cannot be asked, so the denial says how old its word is.
func (m *machine) unlessBeyondAnEdge(now units.Instant, camera string, refusal *session.Refusal) *session.Refusal {
	if refusal == nil || refusal.Reason != session.NoCamera {
		return refusal
	}
	for _, edge := range m.cluster.SilentEdges(now) {
		if edge.MayPublish(camera) {
			return &session.Refusal{Reason: session.NotKnown, Detail: fmt.Sprintf("it is not known whether %q is live, since the edge %s has been out of touch; try again", camera, edge.Edge)}
		}
	}
	if age := cluster.EdgeAge(m.cluster.KnownEdges(now), func(edge token.Pass) bool { return edge.MayPublish(camera) }); age > 0 {
		refusal.Detail += fmt.Sprintf(". On an edge, it may have begun in the last %.0f s", math.Ceil(age.Seconds()))
	}
	return refusal
}
