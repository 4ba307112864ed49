package archiver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// A piece has a copy on the disk and one in the store, and either may be damaged or gone.
// A damaged copy never replaces another, and ours is deleted only once the store's has been read back.

var errUnreadable = errors.New("a piece of the recording cannot be read from the disk")

// fetch returns the store's copy.
func (u *uploader) fetch(ctx context.Context, p archive.Piece) (data []byte, err error) {
	if p.Size, err = u.store.Size(ctx, u.Camera, p); err != nil {
		return nil, err
	} else if p.Size < 0 {
		return nil, fs.ErrNotExist
	}
	return archive.Read(ctx, u.store, u.Camera, p)
}

// send uploads a piece unless the store has it, and reports whether it did.
func (u *uploader) send(ctx context.Context, p *kept) (put bool, err error) {
	size, err := u.store.Size(ctx, u.Camera, p.Piece)
	hidden := errors.Is(err, fs.ErrPermission) // which is S3's word for a missing key, to one who may not list
	if err != nil && !hidden {
		return false, err
	}
	if !hidden && size == p.Size && !p.suspect.Load() {
		u.setSent(p, true)
		return false, nil
	}
	if err := u.markUnread(ctx, p); err != nil {
		return false, err
	}
	ours, unread := os.ReadFile(u.path(p.Key()))
	switch damage := archive.Verify(p.Piece, ours); {
	case errors.Is(unread, fs.ErrNotExist):
		u.Log.Warn("a piece of the recording has gone from the disk, and the store lacks it", "from", archive.Time{Time: p.Start})
		u.forget(p)
		return false, nil
	case unread != nil:
		return false, fmt.Errorf("%w: %w", errUnreadable, unread)
	case damage == nil:
		put, err = true, u.store.Put(ctx, u.Camera, p.Piece, ours)
	case size < 0 || hidden: // most of it may still play
		u.Log.Error("uploading it as it is", "though", damage)
		put, err = true, u.sendDamaged(ctx, p.Piece, ours, hidden)
	}
	if err != nil {
		return false, err
	}
	p.suspect.Store(false)
	if u.setSent(p, true); int64(len(ours)) != p.Size { // it was found while it was being copied in
		u.forget(p)
		u.outdated.Store(true)
	}
	return put, nil
}

// sendDamaged uploads a piece that the store has just said it lacks, or whose presence is hidden from us.
func (u *uploader) sendDamaged(ctx context.Context, p archive.Piece, data []byte, hidden bool) error {
	switch err := u.store.PutIfAbsent(ctx, u.Camera, p, data); {
	case !errors.Is(err, errors.ErrUnsupported):
		return err
	case hidden:
		return fmt.Errorf("%w whole: %s stays there, since it might replace a sound copy; with ListBucket and GetObject the store can be asked", errUnreadable, p.Key())
	}
	return u.store.Put(ctx, u.Camera, p, data)
}

// proven reports whether the store has just given back a piece's very bytes, or sound ones where ours are not. If not, the piece waits to be sent.
func (u *uploader) proven(ctx context.Context, p *kept) (bool, error) {
	theirs, err := u.fetch(ctx, p.Piece)
	if p.forbiddenAt.Store(nil); errors.Is(err, fs.ErrPermission) { // it may be missing, or the keys may not read
		u.setSent(p, false)
		p.putOff(time.Hour)
		p.forbiddenAt.Store(new(time.Now()))
		return false, fmt.Errorf("nothing is deleted that cannot be read back, which takes GetObject: %w", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, archive.ErrCorrupt) {
		return false, err
	}
	if err == nil {
		ours, unread := os.ReadFile(u.path(p.Key()))
		if unread == nil && bytes.Equal(ours, theirs) {
			return true, nil
		}
		if archive.Verify(p.Piece, ours) != nil { // if both are damaged, each may have what the other lacks
			err := archive.Verify(p.Piece, theirs)
			return err == nil, err
		}
	}
	p.suspect.Store(true)
	u.setSent(p, false)
	return false, nil
}

// release deletes a piece from the disk, if the store proves to have it.
func (u *uploader) release(ctx context.Context, p *kept) error {
	proven, err := u.proven(ctx, p)
	if proven {
		_ = u.markUnread(ctx, p)       // new video needs the room, whatever the store says
		if u.noteDeparture(p) != nil { // a full disk has room for that only afterwards
			defer u.noteDeparture(p)
		}
		return u.remove(p)
	} else if err == nil {
		u.Log.Warn("the store has lost or damaged a piece, which is sent again", "from", archive.Time{Time: p.Start})
	}
	return err
}

// Upload sends the store every piece of a camera's that it lacks or has damaged, for a directory whose agent has stopped. It returns how many that was.
func Upload(ctx context.Context, c Config) (sent int, err error) {
	u := &uploader{disk: newDisk(c), store: c.Store}
	defer u.close()
	if _, err := os.Stat(u.path("")); err != nil {
		return 0, err
	}
	if err := u.claim(); errors.Is(err, errTaken) {
		return 0, errors.New("an agent is recording that camera there; stop it first, or give it --store")
	} else if err != nil && !isPermanent(err) { // a disk that can only be read has no agent
		return 0, err
	}
	var unmarked error
	for p := range archive.Marked(os.DirFS(u.path(""))) {
		if unmarked = c.Store.SetAside(ctx, c.Camera, p); unmarked != nil {
			break
		}
	}
	sent, err = u.sendAll(ctx)
	return sent, cmp.Or(err, unmarked)
}

// sendAll goes on past a piece that fails, but not past several in a row that the store does.
func (u *uploader) sendAll(ctx context.Context) (sent int, failed error) {
	const mostInARow = 3
	if _, err := u.recover(); err != nil || len(u.stranded) > 0 {
		sent, failed = u.sendUnfinished(ctx)
	}
	for _, err := range archive.Dir(u.Dir).Pieces(ctx, u.Camera, time.Time{}) { // taking stock passes over a folder that cannot be read
		failed = cmp.Or(failed, err)
	}
	u.takeStock()
	all, _ := u.lists()
	var inARow int
	for _, p := range all {
		has, err := u.proven(ctx, p)
		if u.setSent(p, has); !has && (err == nil || errors.Is(err, fs.ErrPermission)) {
			err = untilAnswered(func() (err error) {
				has, err = u.send(ctx, p)
				return err
			})
			if has {
				sent++
			}
		}
		if failed, inARow = cmp.Or(failed, err), inARow+1; err == nil || errors.Is(err, errUnreadable) || errors.Is(err, archive.ErrCorrupt) {
			inARow = 0
		} else if inARow == mostInARow {
			break
		}
	}
	if failed == nil {
		failed = u.updateMarks(ctx)
	}
	return sent, failed
}

// untilAnswered repeats an upload while it may only have had too little time.
func untilAnswered(upload func() error) error {
	for {
		if err := upload(); !errors.Is(err, archive.ErrOnItsWay) {
			return err
		}
	}
}

// sendUnfinished sends what a crash has left on a disk where it cannot be finished.
func (u *uploader) sendUnfinished(ctx context.Context) (sent int, failed error) {
	for key := range archive.Dir(u.Dir).UnfinishedKeys(u.Camera) {
		file, err := os.ReadFile(u.path(key))
		if !errors.Is(err, fs.ErrNotExist) {
			failed = cmp.Or(failed, err)
		}
		for p, ours := range archive.Remains(file) {
			if archive.Dir(u.Dir).IsAside(u.Camera, p) {
				continue
			}
			if theirs, err := u.fetch(ctx, p); err != nil || !bytes.Equal(ours, theirs) {
				sent, failed = sent+1, cmp.Or(failed, u.markUnread(ctx, &kept{Piece: p}), untilAnswered(func() error { return u.store.Put(ctx, u.Camera, p, ours) }))
			}
		}
	}
	return sent, failed
}
