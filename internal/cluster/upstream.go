package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Upstream is the cameras that an edge can have of the cluster that it dials.
type Upstream struct {
	claims   claims
	Complete bool
	Age      time.Duration
}

// UpstreamOf returns one that has those cameras.
func UpstreamOf(videos map[string]media.Description) Upstream {
	return Upstream{claims: Statement{Here: slices.Collect(maps.Keys(videos)), Videos: videos}.kept(0).here}
}

// With returns an edge's Catalogue with those too, as if they were on one of its relays. A camera of its own comes first.
func (c Catalogue) With(u Upstream, on session.Address) Catalogue {
	c.rosters = append(slices.Clip(c.rosters), roster{on, byStatement, u.claims})
	c.Partial, c.Age = c.Partial || !u.Complete, max(c.Age, u.Age)
	return c
}

// Video returns a camera's, if it is listed.
func (u Upstream) Video(camera string) (_ media.Description, listed bool) {
	at, listed := u.claims.search(camera)
	if !listed {
		return media.Description{}, false
	}
	return u.claims[at].Video, true
}
