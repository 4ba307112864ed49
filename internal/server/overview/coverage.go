package overview

import "github.com/steadycast/steadycast/internal/protocol/session"

// Coverage is whom an answer for the cluster lacks.
type Coverage struct {
	Complete  bool              `json:"complete"`
	KnowsAll  bool              `json:"knows_all"`           // there are no relays but those that it names
	Unreached []session.Address `json:"unreached,omitempty"` // those that gave no report, and may be running
}

// Cover sets the view's Coverage, given whether the relay that made it knows all the members.
func (c *Cluster) Cover(knowsAll bool) {
	for _, r := range c.Relays {
		if r.Error != "" && !r.Retired {
			c.Unreached = append(c.Unreached, r.Address)
		}
	}
	c.KnowsAll, c.Complete = knowsAll, knowsAll && len(c.Unreached) == 0
	for i := range c.Cameras {
		camera := &c.Cameras[i]
		camera.ContestedUnknown = !camera.Contested && (camera.ContestedUnknown || !c.Complete)
	}
}

// ViewerList is those who are watching now.
type ViewerList struct {
	Viewers []Viewer        `json:"viewers"`
	Total   int             `json:"total"`
	Next    session.Address `json:"next,omitempty"`
	Coverage
	// Edges are those that may have viewers, whom only their own relays can list.
	Edges []string `json:"edges,omitempty"`
}

// ViewerList returns the view's viewers. Any edge may have some: its reports are seconds old, and may not be of all its relays.
func (c *Cluster) ViewerList() ViewerList {
	list := ViewerList{Viewers: c.Worst, Total: c.Total, Next: c.Next, Coverage: c.Coverage}
	for _, e := range c.Edges {
		if n := len(list.Edges); n == 0 || list.Edges[n-1] != e.Name {
			list.Edges, list.Complete = append(list.Edges, e.Name), false
		}
	}
	return list
}
