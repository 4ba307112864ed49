package archiver

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// A piece may be deleted from the disk before it has been read. Its note goes with it, since the store's mark says the same.
// The camera keeps one bookmark for all such pieces: an empty file, whose name says from when to look for marks in the store.

const bookmarkPrefix = "stored-from-"

// soughtFor is how long a store is asked for pieces that it no longer lists.
const soughtFor = 30 * 24 * time.Hour

// bookmark is a camera's.
type bookmark struct {
	mu    sync.Mutex
	known bool      // whether the disk has one
	at    time.Time // zero for none
	// departed is the start of the oldest piece that has been deleted since the search of the store began, or zero.
	departed time.Time
}

func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func (d *disk) bookmarkPath(at time.Time) string {
	return d.unreadNote(bookmarkPrefix + strconv.FormatInt(at.UnixMilli(), 10))
}

// findBookmark reads it from the disk, and keeps only the earliest if a restore has brought more. Its lock is held.
func (d *disk) findBookmark() {
	b := &d.bookmark
	b.known, b.at = true, time.Time{}
	names, _ := fs.Glob(os.DirFS(d.unreadNote("")), bookmarkPrefix+"*") // only a pattern can be at fault
	for _, name := range names {
		if millis, err := strconv.ParseInt(strings.TrimPrefix(name, bookmarkPrefix), 10, 64); err == nil {
			d.keepEarlier(time.UnixMilli(millis))
		}
	}
}

// keepEarlier takes the time of a bookmark that is on the disk, beside any that is known.
func (d *disk) keepEarlier(at time.Time) {
	b := &d.bookmark
	later := at
	if b.at.IsZero() || at.Before(b.at) {
		later, b.at = b.at, at
	}
	if !later.IsZero() && !later.Equal(b.at) {
		os.Remove(d.bookmarkPath(later)) // if it stays, it is found again
	}
}

// noteDeparture is for a piece that only the store has now. Its note becomes the bookmark, which takes no room.
func (d *disk) noteDeparture(p archive.Piece, note string) {
	b := &d.bookmark
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.known {
		d.findBookmark()
	}
	if os.Rename(d.unreadNote(note), d.bookmarkPath(p.Start)) == nil { // it may have none
		b.departed = earliest(b.departed, p.Start)
		d.keepEarlier(p.Start)
		d.unread.Store(true)
	}
}

// dropNotes is for a piece that has been deleted, and may be in a store. They stay for as long as it has a twin here.
func (d *disk) dropNotes(p *kept, stored bool) {
	all, _ := d.lists()
	from, _ := slices.BinarySearchFunc(all, p.Start.Add(-archive.MaxPieceLength), func(k *kept, t time.Time) int { return k.Start.Compare(t) })
	for _, other := range all[from:] {
		if other.SameAs(p.Piece) {
			return
		} else if other.Start.Sub(p.Start) > archive.MaxPieceLength {
			break
		}
	}
	for _, note := range []string{p.UnreadName(), p.UnreadName() + readSuffix} {
		if stored {
			d.noteDeparture(p.Piece, note)
		} else {
			os.Remove(d.unreadNote(note)) // it may have none
		}
	}
}

// adoptDeparture takes a note in which an earlier release has named the pieces that it deleted, and reports whether it is one.
func (d *disk) adoptDeparture(note string) bool {
	keys, _ := os.ReadFile(d.unreadNote(note)) // it may have gone
	for key := range strings.FieldsSeq(string(keys)) {
		if p, ok := archive.ParseKey(key); ok {
			d.noteDeparture(p, note)
			return true
		}
	}
	return false
}

// proofreadStore reads the pieces that the store has marks for, from the bookmark on, until its turn ends.
func (a *Archiver) proofreadStore(ctx context.Context, allowance *verify.Allowance, turnEnds time.Time) error {
	b := &a.disk.bookmark
	b.mu.Lock()
	a.disk.findBookmark()
	from := b.at
	b.departed = time.Time{}
	b.mu.Unlock()
	if from.IsZero() {
		return nil
	}
	var next time.Time // where to go on
	var failed error
	listed := false
	for p, err := range a.uploader.store.Pieces(ctx, a.Camera, from) {
		if err != nil {
			return err
		}
		if listed = true; !p.Unchecked || undecodable(p) || archive.Dir(a.Dir).IsUnchecked(a.Camera, p) {
			continue
		}
		if time.Now().Before(turnEnds) {
			failed = a.amendStored(ctx, p, allowance)
			if failed == nil || errors.Is(failed, archive.ErrCorrupt) || errors.Is(failed, archive.ErrArchived) { // whose mark stays
				failed = nil
				continue
			}
		}
		next = p.Start
		break
	}
	if !listed && time.Since(from) < soughtFor {
		return errors.New("the store does not list it")
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if next = earliest(next, b.departed); next.IsZero() {
		os.Remove(a.disk.bookmarkPath(b.at)) // if it stays, the store is searched again
	} else if os.Rename(a.disk.bookmarkPath(b.at), a.disk.bookmarkPath(next)) != nil {
		b.known = false
	}
	b.at = next
	return failed
}

// amendStored takes a piece's mark away, once the store has any twin that it needs.
func (a *Archiver) amendStored(ctx context.Context, p archive.Piece, allowance *verify.Allowance) error {
	store := a.uploader.store
	data, err := archive.Read(ctx, store, a.Camera, p)
	if err != nil {
		return err
	}
	twin, data, err := amended(ctx, p, data, allowance)
	if err == nil && data != nil {
		err = store.Put(ctx, a.Camera, twin, data)
	}
	if err != nil {
		return err
	}
	return store.MarkUnchecked(ctx, a.Camera, p, false)
}
