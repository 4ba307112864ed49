package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// keepStoreTold has the store's marks follow the disk's. The store may lose some, so that is checked each minute.
func (a *Archiver) keepStoreTold(ctx context.Context) time.Duration {
	news := a.moved.Swap(false)
	if !news && time.Since(a.toldAt) < time.Minute {
		return 0
	}
	if err := a.tellStore(ctx, news); err != nil && ctx.Err() == nil {
		a.Log.Warn("the store may still list a revoked key's video", "why", err)
		a.moved.Store(true)
		a.tellWait = min(2*max(a.tellWait, time.Second), time.Minute)
	} else {
		a.toldAt, a.tellWait = time.Now(), 0
	}
	return a.tellWait
}

// tellStore searches a camera that has never had a mark only if there is news.
func (a *Archiver) tellStore(ctx context.Context, news bool) error {
	var failed error
	a.unswept.Range(func(recorder, from any) bool {
		if err := a.markDeleted(ctx, recorder.(string), from.(time.Time)); err == nil || errors.Is(err, fs.ErrPermission) {
			a.unswept.CompareAndDelete(recorder, from)
		} else {
			failed = err
		}
		return failed == nil
	})
	var never error
	if a.polls.take(func() { _, never = os.Stat(a.beside(asideFolder, "")) }); never != nil && !news {
		return failed
	}
	if err := cmp.Or(failed, a.sendMarks(ctx)); err != nil {
		return err
	}
	if err := a.markListed(ctx); !errors.Is(err, fs.ErrPermission) { // the uploader warns of keys that may not list
		return err
	}
	return nil
}

// sendMarks sends each of the disk's once, and leaves an empty file to say so. Its piece may yet be on its way to the store.
func (a *Archiver) sendMarks(ctx context.Context) (unnoted error) {
	for p := range archive.Marked(os.DirFS(a.disk.path(""))) {
		told := a.beside(asideFolder, p.Key()+".told")
		if _, err := os.Stat(told); err == nil {
			continue
		}
		if err := a.Store.SetAside(ctx, a.Camera, p); err != nil {
			return err
		}
		unnoted = cmp.Or(unnoted, a.disk.writeWhole(told, nil)) // a failing disk holds up no other mark
	}
	return unnoted
}

// markDeleted marks on the disk what only the store still has of a Recorder's pieces.
func (a *Archiver) markDeleted(ctx context.Context, recorder string, from time.Time) error {
	done := a.beside(asideFolder, fmt.Sprintf("%s-%d%s", recorder, from.Unix(), sweptSuffix)) // since the list from then on only grows
	if _, err := os.Stat(done); err == nil {
		return nil
	}
	pieces, failed := a.storedOf(ctx, recorder, from)
	for _, p := range pieces {
		if !archive.Dir(a.Dir).IsAside(a.Camera, p) {
			_, err := a.mark(p, from, func() ([]byte, error) { return archive.Read(ctx, a.Store, a.Camera, p) })
			failed = cmp.Or(failed, err)
		}
	}
	if failed != nil {
		return failed
	}
	return a.disk.writeWhole(done, nil)
}

// markListed marks in the store each piece that it lists, though the disk has a mark for it.
func (a *Archiver) markListed(ctx context.Context) error {
	var nextListed time.Time
marks:
	for marked := range archive.Marked(os.DirFS(a.disk.path(""))) {
		if marked.Start.Before(nextListed) {
			continue
		}
		for p, err := range a.Store.Pieces(ctx, a.Camera, marked.Start) {
			if err == nil && p.SameAs(marked) && archive.Dir(a.Dir).IsAside(a.Camera, p) {
				err = a.Store.SetAside(ctx, a.Camera, p)
			}
			if err != nil {
				return err
			}
			if nextListed = p.Start; p.Start.After(marked.Start) {
				continue marks
			}
		}
		if nextListed.Before(marked.Start) {
			return nil // it lists nothing from here on
		}
	}
	return nil
}
