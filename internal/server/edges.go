package server

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// This is what the cluster does for edges over HTTP. upstream.go is the edge's end.

const (
	edgeReportPath, edgeCamerasPath, edgeStillPath = "/edge/report", "/edge/cameras", "/edge/still/"
	// An edge's relay that has fallen silent is shown for edgeMemory.
	edgeMemory = 24 * time.Hour
	// No edge can push another out of the operator's view.
	mostEdges, mostRelaysOfEdge, longestEdgeReport = 1024, 8, 512
)

// checkEdge returns what the edge that a request names may do.
func (d *door) checkEdge(r *http.Request, name string) (token.Pass, *problem) {
	if err := token.CheckEdge(name); err != nil {
		return token.Pass{}, refuse(http.StatusBadRequest, "%v", err)
	} else if d.edge != "" {
		return token.Pass{}, refuse(http.StatusForbidden, "this relay is itself of the edge %s; give --upstream the cluster's relays", d.edge)
	}
	pass, no := d.check(r)
	if d.keys == nil {
		pass.Edge = name
	}
	if no == nil && pass.Edge != name {
		no = refuse(http.StatusForbidden, "this token is not that edge's; ask for one made with --edge %s", name)
	}
	if no == nil && d.keys != nil && !d.stateful {
		no = refuse(http.StatusServiceUnavailable, "this relay could neither revoke an edge nor remember it after a restart; give each of the cluster's relays --state-dir")
	}
	return pass, no
}

// admitEdge is admit for an edge's relay.
func (d *door) admitEdge(r *http.Request, want session.Request) (token.Pass, *problem) {
	pass, no := d.checkEdge(r, want.Edge)
	switch {
	case no != nil:
	case relay.IsNeighbour(want):
		no = refuse(http.StatusForbidden, "an edge is no relay of the cluster, and may only pull and publish")
	case want.Role == session.Pull && !pass.MayPull(want.Camera):
		no = refuse(http.StatusForbidden, "the edge's token was not made with --watch %s", want.Camera)
	case want.Role == session.Publish && !pass.MayPublish(want.Camera):
		no = refuse(http.StatusForbidden, "the edge's token was not made with --publish %s", want.Camera)
	}
	return pass, no
}

// admitEdgeTo lets an edge ask about the camera in a request's path, if it may have that role for it.
func (d *door) admitEdgeTo(r *http.Request, role session.Role) (token.Pass, *problem) {
	camera := r.PathValue("camera")
	if err := token.CheckCamera(camera); err != nil {
		return token.Pass{}, refuse(http.StatusBadRequest, "%v", err)
	}
	return d.admitEdge(r, session.Request{Role: role, Camera: camera, Edge: r.URL.Query().Get("edge")})
}

// edges is the last report of each edge's relay that reports to this one.
type edges struct {
	mu     sync.Mutex
	byName map[string][]heardEdge // the oldest first
}

type heardEdge struct {
	overview.Edge
	at time.Time
}

func (es *edges) hear(now time.Time, e overview.Edge) {
	es.mu.Lock()
	defer es.mu.Unlock()
	if es.byName == nil {
		es.byName = map[string][]heardEdge{}
	}
	if heard := es.byName[e.Name]; heard != nil || len(es.byName) < mostEdges {
		heard = append(slices.DeleteFunc(heard, func(h heardEdge) bool { return h.Relay == e.Relay }), heardEdge{e, now})
		es.byName[e.Name] = heard[max(0, len(heard)-mostRelaysOfEdge):]
	}
}

func (es *edges) list(now time.Time) (all []overview.Edge) {
	es.mu.Lock()
	defer es.mu.Unlock()
	maps.DeleteFunc(es.byName, func(_ string, heard []heardEdge) bool { return now.Sub(heard[len(heard)-1].at) > edgeMemory })
	for _, heard := range es.byName {
		for _, h := range heard {
			if h.HeardMs = max(0, now.Sub(h.at).Milliseconds()); now.Sub(h.at) <= edgeMemory {
				all = append(all, h.Edge)
			}
		}
	}
	return all
}

func (s *Server) hearEdge(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := s.door.checkEdge(r, r.URL.Query().Get("edge"))
	if no != nil {
		return no
	}
	e, load := overview.Edge{Name: pass.Edge, Expires: pass.Expires}, r.URL.Query().Get("load")
	if len(load) > longestEdgeReport || json.Unmarshal([]byte(load), &e.EdgeLoad) != nil {
		return refuse(http.StatusBadRequest, "load must be an edge's figures, as JSON of at most %d bytes", longestEdgeReport)
	}
	if r.URL.Query().Get("probe") != "true" { // or its row here would show it as silent once it reports only to another
		s.edges.hear(time.Now(), e)
	}
	partial := r.URL.Query().Get("partial") == "true"
	s.endpoint.PostBeside(func(now units.Instant) { s.relay.Cluster().HeardEdge(now, pass, partial) })
	reply(w, http.StatusOK, s.ownSide())
	return nil
}

func (s *Server) reviewEdges(units.Instant) {
	s.relay.Cluster().ReviewEdges(func(pass token.Pass) bool { return s.door.keys != nil && s.door.lapsed(pass, time.Now()) != nil })
}

// seenBy marks a Catalogue as partial, if an edge that is silent may have a camera for that token, and otherwise as no newer than its report.
func seenBy(pass token.Pass, c relay.Catalogue) relay.Catalogue {
	mayHaveOne := func(edge token.Pass) bool { return edge.Edge != pass.Edge && pass.MayWatchSomeOf(edge.Grant) }
	if slices.ContainsFunc(c.SilentEdges, mayHaveOne) {
		c.Partial = true
	} else {
		c.Age = max(c.Age, cluster.EdgeAge(c.Edges, mayHaveOne))
	}
	return c
}

// edgeListing is the cameras that an edge may pull.
type edgeListing struct {
	Cameras  map[string]media.Description `json:"cameras,omitempty"` // left out if the edge has those of this Digest
	Digest   string                       `json:"digest"`
	Complete bool                         `json:"complete"`
	AgeMs    int64                        `json:"age_ms"`
}

func (s *Server) listForEdge(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := s.door.checkEdge(r, r.URL.Query().Get("edge"))
	if no != nil {
		return no
	}
	catalogue, err := s.catalogue.take(s)
	if err != nil {
		return stuck
	}
	catalogue = seenBy(pass, catalogue)
	listing := edgeListing{Cameras: map[string]media.Description{}, Complete: catalogue.Complete(), AgeMs: (catalogue.Age + s.catalogue.goodFor).Milliseconds()}
	locations, _ := catalogue.Catalogue.Page("", math.MaxInt, pass.MayPull)
	for _, at := range locations {
		listing.Cameras[at.Camera] = at.Video
	}
	text, _ := json.Marshal(listing.Cameras)
	if listing.Digest = fmt.Sprintf("%.12x", sha256.Sum256(text)); listing.Digest == r.URL.Query().Get("have") {
		listing.Cameras = nil
	}
	reply(w, http.StatusOK, listing)
	return nil
}

// findForEdge answers as an offer to watch would be answered: with 404 only on the word of every relay.
func (s *Server) findForEdge(w http.ResponseWriter, r *http.Request) *problem {
	if _, no := s.door.admitEdgeTo(r, session.Pull); no != nil {
		if _, nor := s.door.admitEdgeTo(r, session.Publish); nor != nil { // it would learn of such a camera by publishing
			return no
		}
	}
	if refusal := s.confirmMissing(r.Context(), r.PathValue("camera")); refusal != nil {
		return refuse(whip.Status(refusal.Reason, false), "%s", refusal.Detail)
	}
	reply(w, http.StatusOK, struct{}{})
	return nil
}

// serveStillToEdge counts all of an edge's viewers as one token's holder.
func (s *stills) serveStillToEdge(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := s.door.admitEdgeTo(r, session.Pull)
	if no != nil {
		return no
	}
	q := stillQuery{Camera: r.PathValue("camera")}
	if json.Unmarshal([]byte(r.URL.Query().Get("query")), &q) != nil || q.From < 0 || q.Rate < 0 || q.SHA256 != "" && !still.IsDigest(q.SHA256) {
		return refuse(http.StatusBadRequest, "that asks for no still")
	}
	q.Holder = relay.EdgePrefix + pass.Edge
	release, ok := s.reserve(map[string]int{"relay": stillsPerRelay, "token " + q.Holder: stillsPerToken})
	if !ok {
		return refuse(http.StatusTooManyRequests, "too many stills are on their way: the cluster sends an edge %d at once; try again in a moment", stillsPerToken)
	}
	defer release()
	ctx, cancel := s.stillContext(w, r)
	defer cancel()
	defer s.abortIfRevoked(r, pass)()
	bound := s.boundStills(pass, q.Camera, s.sessions.pullingSince(pass, q.Camera, time.Now()))
	return s.sendAcross(ctx, w, connOf(r), q.Holder, q, func(q stillQuery) (stillBody, *problem) {
		return bound.fetch(ctx, q, func() (stillBody, *problem) { return s.tryStill(ctx, q, time.Now().Add(stillPatience)) })
	})
}

func (m metrics) edges(edges []overview.Edge) {
	heard := 0.0
	for _, e := range edges {
		heard += truth(e.HeardMs < upstreamSilence.Milliseconds())
	}
	m.gauge("edge_relays", "Relays of edges that report to this one.", heard)
}
