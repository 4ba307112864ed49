package share

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	readsAtOnce = 16 // for one answer
	// A failure is the object's own once it has come so often, or twice and for so long, with the store well after each.
	mostTries, longestTrying = 8, time.Second
)

// ErrUnreadable is wrapped by a failure that is one object's own. Any other failure is the store's.
var ErrUnreadable = errors.New("the store's copy is missing, damaged, or of a later release")

// Read shows the first bytes of an object to decode, which fails if they are not what they should be.
func Read(ctx context.Context, s Store, key string, most int64, decode func([]byte) error) error {
	folder, name := path.Split(key)
	for tries, began := 1, time.Now(); ; tries++ {
		data, err := s.Get(ctx, key, most)
		served := err == nil
		if served {
			if err = decode(data); err == nil {
				return nil
			}
		}
		// Whatever answered may not have been the store, so that must now list, and say of another object that there is none.
		next, unlisted := s.List(ctx, path.Clean(folder), name[:len(name)-len(path.Ext(name))], 2)
		if unlisted != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if !served && slices.Contains(next, name) {
			if _, absent := s.Get(ctx, key+".absent", 1); !errors.Is(absent, fs.ErrNotExist) {
				return err
			}
			if tries < mostTries && (tries == 1 || time.Since(began) < longestTrying) {
				continue
			}
		}
		return fmt.Errorf("%s: %w: %w", key, ErrUnreadable, err)
	}
}

// read refuses a later version, which may have a bound that this one would not keep.
func read[T any](ctx context.Context, s Store, key string) (object T, err error) {
	err = Read(ctx, s, key, mostBytes, func(data []byte) error {
		var head versioned
		if err := cmp.Or(json.Unmarshal(data, &head), json.Unmarshal(data, &object)); err != nil || head.Version == version {
			return err
		}
		return fmt.Errorf("it has version %d", head.Version)
	})
	return object, err
}

// ReadEach calls get for several names at once, and returns the results in their order.
// One that fails with ErrUnreadable costs only itself, and is named instead.
func ReadEach[T any](ctx context.Context, names []string, get func(context.Context, string) (T, error)) (all []T, unreadable []string, _ error) {
	results, failed := make([]T, len(names)), make([]bool, len(names))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readsAtOnce)
	for i, name := range names {
		reading.Go(func() (err error) {
			results[i], err = get(ctx, name)
			if failed[i] = errors.Is(err, ErrUnreadable); failed[i] {
				return nil
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, nil, err
	}
	all = []T{}
	for i, name := range names {
		if failed[i] {
			unreadable = append(unreadable, name)
		} else {
			all = append(all, results[i])
		}
	}
	return all, unreadable, nil
}

// Explain has an error logged, and returns what a client may be told of it: ErrUnreadable, ErrStore, or nil for nil.
func Explain(err error, complain func(error)) error {
	if err == nil {
		return nil
	}
	if complain(err); errors.Is(err, ErrUnreadable) {
		return ErrUnreadable
	}
	return ErrStore
}
