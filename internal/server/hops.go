package server

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/server/history"
)

// So many players are looked for on other cameras, and so many are named in one URL.
const mostTraced, tracedAtOnce = 1000, 100

// partsOnOtherCameras returns what a search for one camera has left out, and shows where its viewings end.
// What cannot be had leaves their time as not known.
func (s *Server) partsOnOtherCameras(ctx context.Context, plan []history.Fetch, camera string, viewings []history.Viewing) []history.Part {
	if camera == "" {
		return nil
	}
	return s.partsOfPlayers(ctx, plan, history.Unexplained(viewings, mostTraced), history.Query{Camera: camera}.Picks())
}

// partsAtOtherAddresses returns the rest of the viewings that a search has found by an address.
func (s *Server) partsAtOtherAddresses(ctx context.Context, plan []history.Fetch, q history.Query, found []history.Part) []history.Part {
	if q.Name == "" {
		return nil
	}
	had := q.Picks()
	return s.partsOfPlayers(ctx, plan, history.Nameless(found, mostTraced), func(p *history.Part) bool { return p.Name != "" || had(p) })
}

func (s *Server) partsOfPlayers(ctx context.Context, plan []history.Fetch, wanted []string, unwanted func(*history.Part) bool) (parts []history.Part) {
	var mu sync.Mutex
	var fetching errgroup.Group
	fetching.SetLimit(4)
	weight := 0
	for players := range slices.Chunk(wanted, tracedAtOnce) {
		for _, f := range plan {
			fetching.Go(func() error {
				found, _ := s.fetchHistory(ctx, f, history.Query{Players: players})
				others := slices.DeleteFunc(found.Parts, func(p history.Part) bool { return unwanted(&p) })
				mu.Lock()
				defer mu.Unlock()
				if weight += history.Weight(others); weight <= mostFromAll {
					parts = append(parts, others...)
				}
				return nil
			})
		}
	}
	_ = fetching.Wait() // none fails
	return parts
}
