package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/mounted"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/server/share"
)

// What a relay spends on recordings is bounded, so that live video keeps its cores and its memory.
const (
	// Small clips, which scrubbing asks for, have memory of their own, so that downloads keep nobody from that.
	smallClip, smallClipMemory, largeClipMemory = 48 << 20, 256 << 20, 2 * archive.MaxClipBytes
	// So many bytes a second are read from the store. Opening a piece, and listing one, count for as many as cost the same CPU.
	storeRate, openCost, listCost = 64 << 20, 64 << 10, 4 << 10
	// So many requests may be listing at once. One waits so long for its turn, or for memory.
	listers, turnPatience = 8, 5 * time.Second
)

// recordings is a store, within those bounds.
type recordings struct {
	store                 archive.Store
	shared                share.Store   // the one folder that a relay may write to
	disk                  *mounted.Disk // nil for a bucket
	newStore              *newStore
	pace                  *rate.Limiter
	listing, small, large *semaphore.Weighted
	glancing              *semaphore.Weighted // as listing, for live pages, which must not keep anybody from a recording
	latest                latest
	complain              rate.Sometimes
}

// openRecordings follows openState.
func (s *Server) openRecordings() error {
	if s.config.Store == "" {
		return nil
	}
	disk := &mounted.Disk{Path: s.config.Store, Note: s.state.file("store-disk.json")}
	store, err := openStore(s.config.Store, func(place string) (archive.Store, error) {
		if !strings.Contains(place, "://") {
			if err := disk.Check(); errors.Is(err, mounted.ErrAway) {
				s.log.Error("the --store is away; live video does not wait for it", "why", err)
				return archive.Dir(place), nil
			}
		}
		return archive.OpenStore(place)
	}, s.log)
	if err != nil {
		return mistake("--store: %w", err)
	}
	s.recordings = &recordings{
		store:    archive.Unrevoked(store, func() *revocation.List { return s.door.revoked.Load() }),
		shared:   share.In(store),
		newStore: &newStore{Server: s, folder: share.FolderIn(s.config.Store, s.state.file("shared-disk.json"))},
		complain: rate.Sometimes{Interval: 10 * time.Second}, pace: rate.NewLimiter(storeRate, storeRate/16),
		listing: semaphore.NewWeighted(listers), small: semaphore.NewWeighted(smallClipMemory), large: semaphore.NewWeighted(largeClipMemory),
		glancing: semaphore.NewWeighted(listers),
	}
	if _, onDisk := store.(archive.Dir); onDisk {
		s.recordings.disk = disk
		s.recordings.shared = share.OnDisk(s.recordings.newStore.folder, s.recordings.newStore.confirm)
	}
	return nil
}

// openStore does not wait long, since a share that has stalled must cost no live picture.
func openStore(place string, open func(string) (archive.Store, error), log *slog.Logger) (archive.Store, error) {
	const patience = 2 * time.Second
	if strings.Contains(place, "://") { // which is not called yet
		return open(place)
	}
	var store archive.Store
	opened := make(chan error, 1)
	go func() {
		var err error
		store, err = open(place)
		opened <- err
	}()
	select {
	case err := <-opened:
		return store, err
	case <-time.After(patience):
		log.Error("the --store does not answer; live video does not wait for it")
		return archive.Dir(place), nil
	}
}

// away returns an error while a directory's disk is not there. It is asked after a reading, which then does not count.
func (r *recordings) away() error {
	if r.disk == nil {
		return nil
	}
	return r.disk.Check()
}

// Cameras implements archive.Store.
func (r *recordings) Cameras(ctx context.Context) ([]string, error) {
	names, err := r.store.Cameras(ctx)
	return names, cmp.Or(r.away(), err, r.pay(ctx, 2*openCost+len(names)*listCost))
}

// Pieces implements archive.Store.
func (r *recordings) Pieces(ctx context.Context, camera string, from time.Time) iter.Seq2[archive.Piece, error] {
	return func(yield func(archive.Piece, error) bool) {
		r.pace.WaitN(ctx, 2*openCost) // if ctx has ended, the store says so
		for p, err := range r.store.Pieces(ctx, camera, from) {
			if err = cmp.Or(r.away(), err, r.pace.WaitN(ctx, listCost)); !yield(p, err) || err != nil {
				return
			}
		}
		if err := r.away(); err != nil {
			yield(archive.Piece{}, err)
		}
	}
}

// Open implements archive.Store.
func (r *recordings) Open(ctx context.Context, camera string, p archive.Piece) (io.ReadCloser, error) {
	if err := r.pay(ctx, int(p.Size)+openCost); err != nil {
		return nil, err
	}
	file, err := r.store.Open(ctx, camera, p)
	if err != nil {
		return nil, cmp.Or(r.away(), err)
	}
	return file, nil
}

// pay waits for so many bytes in turns, so that a small piece does not wait for a large one.
func (r *recordings) pay(ctx context.Context, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= 4 * openCost {
		err = r.pace.WaitN(ctx, min(bytes, 4*openCost))
	}
	return err
}

var errBusy = &archive.Refusal{Status: http.StatusServiceUnavailable, Why: "this relay is serving as many recordings as it may; try again in a moment, or ask another"}

func acquire(ctx context.Context, from *semaphore.Weighted, n int64) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if from.Acquire(ctx, n) != nil {
		return nil, errBusy
	}
	return func() { from.Release(n) }, nil
}
