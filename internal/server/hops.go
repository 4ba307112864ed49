package server

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/server/history"
)

// So many players are looked for on other cameras, and so many are named in one URL.
const mostTraced, tracedAtOnce = 1000, 100

// partsOnOtherCameras returns what a search for one camera has left out, and shows where its viewings end.
// What cannot be had leaves their time as not known.
func (s *Server) partsOnOtherCameras(ctx context.Context, plan []history.Fetch, camera string, viewings []history.Viewing) (parts []history.Part) {
	if camera == "" {
		return nil
	}
	var mu sync.Mutex
	var fetching errgroup.Group
	fetching.SetLimit(4)
	weight, had := 0, func(p history.Part) bool { return strings.Contains(strings.ToLower(p.Camera), strings.ToLower(camera)) }
	for players := range slices.Chunk(history.Unexplained(viewings, mostTraced), tracedAtOnce) {
		for _, f := range plan {
			fetching.Go(func() error {
				found, _ := s.fetchHistory(ctx, f, history.Query{Players: players})
				others := slices.DeleteFunc(found.Parts, had)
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
