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
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/archive"
)

const (
	readsAtOnce = 64 // for one answer, so that 200 links take seven round trips to a far store
	// A failure is the object's own once it has come so often, with two good answers after each. A store
	// that fails any share of its requests by chance does that less than once in 50,000 times.
	mostTries = 8
)

// ErrUnreadable is wrapped by a failure that is one object's own. Any other failure is the store's.
var ErrUnreadable = errors.New("the store's copy is missing, damaged, or of a later release")

// errContent is a failure that no further try would mend.
var errContent = errors.New("its content is wrong")

// Insist repeats a reading that fails while the store is otherwise well. If the failure lasts, the error wraps ErrUnreadable.
// Only the first try has the store's own retries, which would make a store that fails by chance seem well.
func Insist(ctx context.Context, try func(context.Context) error, well func(ctx context.Context, failure error) bool) error {
	err := try(ctx)
	ctx = archive.WithoutRetries(ctx)
	for tries := 1; err != nil && well(ctx, err); tries++ {
		if tries == mostTries || errors.Is(err, errContent) {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		err = try(ctx)
	}
	return err
}

// Read shows the first bytes of an object to decode, which fails if they are not what they should be.
func Read(ctx context.Context, s Store, key string, most int64, decode func([]byte) error) error {
	folder, name := path.Split(key)
	err := Insist(ctx, func(ctx context.Context) error {
		data, err := s.Get(ctx, key, most)
		if err == nil {
			if err = decode(data); err != nil {
				return fmt.Errorf("%w: %w", errContent, err)
			}
		}
		return err
	}, func(ctx context.Context, failure error) bool {
		// Whatever answered may not have been the store. So that must list, and say of another object that there is none.
		next, err := s.List(ctx, path.Clean(folder), strings.TrimSuffix(name, path.Ext(name)), 2)
		if err != nil || errors.Is(failure, errContent) || !slices.Contains(next, name) {
			return err == nil
		}
		_, err = s.Get(ctx, key+".absent", 1)
		return errors.Is(err, fs.ErrNotExist)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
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
