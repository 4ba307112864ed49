package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// So many cameras are looked into at once, and for one answer. That many cost two seconds of storeRate.
const camerasAtOnce, mostCamerasSearched = 20, 1000

var errTooManyCameras = &archive.Refusal{Status: http.StatusBadRequest,
	Why: fmt.Sprintf("none of the first %d cameras has a recording that this token opens; give some of a name as find", mostCamerasSearched)}

// opensSome reports whether a folder of the store is a camera's, of which a Pass opens some time.
func opensSome(pass token.Pass, folder string) bool {
	_, err := pass.OpensOf(folder)
	return err == nil && token.CheckCamera(folder) == nil && mayAskFor(pass, folder)
}

// mayAskFor reports whether a camera's recordings may be asked for at all. A link's outlast its leave to watch.
func mayAskFor(pass token.Pass, camera string) bool {
	return pass.MayWatch(camera) || pass.Link != nil && pass.Link.Camera == camera
}

// windowOf is for a camera of which a Pass opens some time.
func windowOf(pass token.Pass, camera string) archive.Window {
	span, _ := pass.OpensOf(camera)
	return archive.Window(span)
}

// recordedIn returns those of some cameras that have a recording which a Pass opens, since even a name tells of a flight.
// It may stop once it has more than a limit above zero, or has searched long; more then says that some are left.
func (r *recordings) recordedIn(ctx context.Context, pass token.Pass, names []string, limit int) (found []string, more bool, err error) {
	if !slices.ContainsFunc(names, func(name string) bool { return windowOf(pass, name) != archive.Window{} }) {
		return names, false, nil
	}
	for batch := range slices.Chunk(names[:min(len(names), mostCamerasSearched)], camerasAtOnce) {
		if limit > 0 && len(found) > limit {
			return found, true, nil
		}
		some, err := r.searchAtOnce(ctx, pass, batch)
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

func (r *recordings) searchAtOnce(ctx context.Context, pass token.Pass, names []string) ([]string, error) {
	release, err := acquire(ctx, r.listing, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	found := make([]string, len(names))
	searches, ctx := errgroup.WithContext(ctx)
	for i, name := range names {
		searches.Go(func() error {
			has, err := windowOf(pass, name).HasAny(ctx, r, name)
			if has {
				found[i] = name
			}
			return err
		})
	}
	err = searches.Wait()
	return slices.DeleteFunc(found, func(name string) bool { return name == "" }), err
}
