package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/archive"
)

// So many cameras are looked into at once, and for one answer. That many cost two seconds of storeRate.
const camerasAtOnce, mostCamerasSearched = 20, 1000

var errTooManyCameras = &archive.Refusal{Status: http.StatusBadRequest,
	Why: fmt.Sprintf("none of the first %d cameras has a recording that this token opens; give some of a name as find", mostCamerasSearched)}

// recordedIn returns those of some cameras that have a recording in a window, since even a name tells of a flight.
// It may stop once it has more than a limit above zero, or has searched long; more then says that some are left.
func (r *recordings) recordedIn(ctx context.Context, window archive.Window, names []string, limit int) (found []string, more bool, err error) {
	if window == (archive.Window{}) {
		return names, false, nil
	}
	for batch := range slices.Chunk(names[:min(len(names), mostCamerasSearched)], camerasAtOnce) {
		if limit > 0 && len(found) > limit {
			return found, true, nil
		}
		some, err := r.searchAtOnce(ctx, window, batch)
		if err != nil {
			return nil, false, err
		}
		found = append(found, some...)
	}
	more = len(names) > mostCamerasSearched
	if more && len(found) == 0 {
		return nil, false, errTooManyCameras
	}
	return found, more, nil
}

func (r *recordings) searchAtOnce(ctx context.Context, window archive.Window, names []string) ([]string, error) {
	release, err := acquire(ctx, r.listing, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	found := make([]string, len(names))
	searches, ctx := errgroup.WithContext(ctx)
	for i, name := range names {
		searches.Go(func() error {
			has, err := window.HasAny(ctx, r, name)
			if has {
				found[i] = name
			}
			return err
		})
	}
	err = searches.Wait()
	return slices.DeleteFunc(found, func(name string) bool { return name == "" }), err
}
