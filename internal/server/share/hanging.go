package share

import (
	"context"
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// suspectAfter is how long a reading may take before the store is asked whether it is well, or a third of its time if that is less.
// The verdict takes as long again.
const suspectAfter = 5 * time.Second

// errHangs is the failure of an object that does not come, from a store that answers other requests.
var errHangs = errors.New("its reading never ends")

// getUnlessItHangs is Get, which it leaves to go on for as long as the whole store is slow or the object's start comes.
func getUnlessItHangs(ctx context.Context, s Store, key string, most int64, well func(context.Context, error) bool) ([]byte, error) {
	patience := suspectAfter
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/3)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reading struct {
		data []byte
		err  error
	}
	ended := make(chan reading, 2)
	go func() {
		data, err := s.Get(ctx, key, most)
		ended <- reading{data, err}
	}()
	inquiry := time.AfterFunc(patience, func() {
		start, err := inquire(archive.WithoutRetries(ctx), s, key, min(most, mostBytes), patience, well)
		isWhole := err == nil && (len(start) < mostBytes || most <= mostBytes)
		if isWhole || err == errHangs {
			ended <- reading{start, err}
		}
	})
	defer inquiry.Stop()
	select {
	case r := <-ended:
		return r.data, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// inquire asks for an object's start several times at once, each beside two other requests, as Insist does in turn.
// It returns the first answer, or errHangs if only the other requests have had theirs after so long.
func inquire(ctx context.Context, s Store, key string, most int64, patience time.Duration, well func(context.Context, error) bool) ([]byte, error) {
	began := time.Now()
	if !well(ctx, errHangs) { // so that a store which hangs is asked little more
		return nil, ErrStore
	}
	patience = max(patience, 2*time.Since(began)) // so that a slow store has as long for the object as for those
	starts, verdicts := make(chan []byte, mostTries), make(chan bool, mostTries)
	for range mostTries - 1 {
		go func() {
			if start, err := s.Get(ctx, key, most); err == nil {
				starts <- start
			}
		}()
		go func() { verdicts <- well(ctx, errHangs) }()
	}
	due := time.After(patience - time.Since(began))
	for awaited := mostTries; awaited > 0; awaited-- { // the verdicts, and the time
		select {
		case start := <-starts:
			return start, nil
		case <-due:
		case isWell := <-verdicts:
			if !isWell {
				return nil, ErrStore
			}
		}
	}
	return nil, errHangs
}
