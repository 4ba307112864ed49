package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// EdgeLoad is what one of an edge's relays says of itself. It is shown, and nothing else rests on it.
type EdgeLoad struct {
	Relay    session.Address `json:"relay"`
	Viewers  int             `json:"viewers"`
	Capacity int             `json:"capacity"`
	// Pulled is how many cameras it takes from the cluster. Of the Cameras that publish to it,
	// it sends Forwarded to the cluster, and Shedding of those without some layer that is wanted.
	Pulled    int           `json:"pulled"`
	Cameras   int           `json:"cameras"`
	Forwarded int           `json:"forwarded"`
	Shedding  int           `json:"shedding"`
	Rate      units.Bitrate `json:"rate"` // to the cluster
}

// Edge is one relay of an edge, as the cluster last heard it.
type Edge struct {
	Name string `json:"name"`
	EdgeLoad
	HeardMs int64     `json:"heard_ms"`         // ago
	Expires time.Time `json:"expires,omitzero"` // its token
}

// EdgeLoadOf returns that of an edge's relay.
func EdgeLoadOf(s relay.Snapshot) EdgeLoad {
	load := EdgeLoad{Relay: s.Address, Viewers: s.Viewers, Capacity: s.Capacity, Cameras: s.Cameras}
	for _, source := range s.Sources {
		if source.Upstream != "" && s.Standings[source.Upstream] == "" && total(source.Viewers) > 0 {
			load.Pulled++
		}
	}
	for _, l := range s.Links {
		if l.To == relay.Upstream {
			load.Forwarded, load.Shedding, load.Rate = l.Cameras, l.Shedding, l.Rate
		}
	}
	return load
}

// latestEdges keeps the last word of each relay, by name. An edge may have reported to several of the cluster's.
func latestEdges(reports []Report) (edges []Edge) {
	for _, r := range reports {
		edges = append(edges, r.Edges...)
	}
	slices.SortFunc(edges, func(a, b Edge) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.HeardMs, b.HeardMs))
	})
	return slices.CompactFunc(edges, func(a, b Edge) bool { return a.Name == b.Name && a.Relay == b.Relay })
}

// AddEdges adds those that the cluster knows of, and of which no relay that answered has a report. They have no Relay or figures.
func (c *Cluster) AddEdges(known []cluster.EdgeWord) {
	for _, w := range known {
		if at, found := slices.BinarySearchFunc(c.Edges, w.Pass.Edge, func(e Edge, name string) int { return cmp.Compare(e.Name, name) }); !found {
			c.Edges = slices.Insert(c.Edges, at, Edge{Name: w.Pass.Edge, HeardMs: w.AgoMs, Expires: w.Pass.Expires})
		}
	}
}
