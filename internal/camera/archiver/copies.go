package archiver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// A piece has a copy on the disk and one in the store, and either may be damaged or gone.
// A damaged copy never replaces another, and ours is deleted only once the store's has been read back.

var (
	errUnreadable = errors.New("a piece of the recording cannot be read from the disk")
	errGone       = errors.New("a piece of the recording has gone from the disk, and the store lacks it")
)

// stored returns a piece with the size of the store's copy.
func (u *uploader) stored(ctx context.Context, p archive.Piece) (_ archive.Piece, err error) {
	if p.Size, err = u.store.Size(ctx, u.Camera, p); err == nil && p.Size < 0 {
		err = fs.ErrNotExist
	}
	return p, err
}

// fetch returns that copy.
func (u *uploader) fetch(ctx context.Context, p archive.Piece) ([]byte, error) {
	p, err := u.stored(ctx, p)
	if err != nil {
		return nil, err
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
	ours, closeOurs := u.open(p)
	defer closeOurs()
	found := ours.Size()
	if archive.VerifyFile(p.Piece, ours) == nil {
		put, err = true, u.store.PutFile(ctx, u.Camera, p.Piece, ours)
	} else {
		u.wholes.take(func() { put, err = u.sendUnsound(ctx, p, size, hidden) })
	}
	if errors.Is(err, errGone) {
		u.Log.Warn(err.Error(), "from", archive.Time{Time: p.Start})
		u.forget(p)
		return false, nil
	} else if err != nil {
		return false, err
	}
	p.suspect.Store(false)
	if u.setSent(p, true); found != p.Size { // it was found while it was being copied in
		u.forget(p)
		u.outdated.Store(true)
	}
	return put, nil
}

// open returns our copy, which is empty if it cannot be opened.
func (d *disk) open(p *kept) (_ *io.SectionReader, close func() error) {
	file, _ := os.Open(d.path(p.Key()))
	var size int64
	if info, err := file.Stat(); err == nil {
		size = info.Size()
	}
	return io.NewSectionReader(file, 0, size), file.Close
}

// sendUnsound finds out why our copy has failed its check. The store's has that size.
func (u *uploader) sendUnsound(ctx context.Context, p *kept, size int64, hidden bool) (put bool, err error) {
	ours, unread := os.ReadFile(u.path(p.Key()))
	switch damage := archive.Verify(p.Piece, ours); {
	case errors.Is(unread, fs.ErrNotExist):
		return false, errGone
	case unread != nil:
		return false, fmt.Errorf("%w: %w", errUnreadable, unread)
	case damage == nil:
		return true, u.store.Put(ctx, u.Camera, p.Piece, ours)
	case size < 0 || hidden: // most of it may still play
		u.Log.Error("uploading it as it is", "though", damage)
		return true, u.sendDamaged(ctx, p.Piece, ours, hidden)
	}
	return false, nil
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
	ours, closeOurs := u.open(p)
	defer closeOurs()
	theirs, err := u.stored(ctx, p.Piece)
	var same bool
	if err == nil && ours.Size() > 0 {
		same, err = archive.Matches(ctx, u.store, u.Camera, theirs, ours)
	}
	var damage error
	if err == nil && !same && archive.VerifyFile(p.Piece, ours) != nil {
		u.wholes.take(func() {
			var data []byte
			if data, err = archive.Read(ctx, u.store, u.Camera, theirs); err == nil {
				damage = archive.Verify(p.Piece, data) // if both are damaged, each may have what the other lacks
				same = damage == nil
			}
		})
	}
	if p.forbiddenAt.Store(nil); errors.Is(err, fs.ErrPermission) { // it may be missing, or the keys may not read
		u.setSent(p, false)
		p.putOff(time.Hour)
		p.forbiddenAt.Store(new(time.Now()))
		return false, fmt.Errorf("nothing is deleted that cannot be read back, which takes GetObject: %w", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, archive.ErrCorrupt) {
		return false, err
	}
	if same || damage != nil {
		return same, damage
	}
	p.suspect.Store(true)
	u.setSent(p, false)
	return false, nil
}

// release deletes a piece from the disk, if the store proves to have it.
func (u *uploader) release(ctx context.Context, p *kept) error {
	proven, err := u.proven(ctx, p)
	if proven {
		_ = u.markUnread(ctx, p) // it was marked before it was sent, and new video needs the room
		if err = u.remove(p); err == nil {
			u.dropNotes(p, true)
		}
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
		return 0, errors.New("an agent or a gateway is recording that camera there; stop it first, or give it --store")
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
