package server

import (
	"context"
	"net/url"
	"slices"
	"sync"
)

// A relay that is cut off from its cluster takes an edge's reports, and can tell it nothing.
// So while an edge's relay asks one that does not hear all, it reports to each of the others in turn as well, and goes over to any that hears more.

// clusterSide is the answer to an edge's report.
type clusterSide struct {
	Heard  int `json:"heard"` // of the other relays
	Silent int `json:"silent"`
}

func (s *Server) ownSide() clusterSide {
	snapshot := s.sample.Load().snapshot
	return clusterSide{len(snapshot.Peers), silentMembers(snapshot)}
}

// sideSearch is locked while such a report is under way.
type sideSearch struct {
	sync.Mutex
	tries int
}

func (u *upstream) seekLargerSide(report url.Values, present clusterSide) {
	if present.Silent == 0 || !u.seeking.TryLock() {
		return
	}
	u.goroutines.Go(func() {
		defer u.seeking.Unlock()
		ctx, cancel := context.WithTimeout(u.life, upstreamPatience)
		defer cancel()
		u.seeking.tries++
		report.Set("probe", "true")
		relays := u.gates.toAsk()
		other, side := relays[u.seeking.tries%len(relays)], clusterSide{}
		if u.dialer.Get(ctx, other, edgeReportPath+"?"+report.Encode(), u.token.current().Text, &side) == nil && side.Heard > present.Heard {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.turn += len(relays) - u.turn%len(relays) + slices.Index(relays, other)
		}
	})
}
