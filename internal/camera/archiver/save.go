package archiver

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/archive"
)

// unsaved is a piece that is not yet on the disk under its own key. All its bytes are
// kept until then, since the disk may fail a sync, or go and come back without them.
type unsaved struct {
	write
	file    fs.FileInfo // what was there
	written int
}

func (u *unsaved) key() string { return u.piece.UnfinishedKey() }

// take adds to what the next save is to write.
func (d *disk) take(writes []write) {
	for _, w := range writes {
		if i := slices.IndexFunc(d.unsaved, func(u *unsaved) bool { return !u.last && u.piece.SameAs(w.piece) }); i >= 0 {
			d.unsaved[i].write = write{w.piece, append(d.unsaved[i].data, w.data...), w.last}
			continue
		}
		d.unsaved = append(d.unsaved, &unsaved{write: w})
	}
}

// save puts all that was taken on the disk. However many files and folders that touches, frames wait for only one sync.
func (d *disk) save() error { return d.withReserve(d.trySave) }

// lookAround is for when there is nothing to write.
func (d *disk) lookAround() error {
	if held := d.holdsLock(); !held && (d.place.mayBeCovered() || d.guest.Load()) {
		return d.claim()
	} else if !held {
		d.letGo()
	}
	d.rescueStranded()
	return nil
}

func (d *disk) trySave() error {
	if len(d.unsynced) == 0 && !slices.ContainsFunc(d.unsaved, func(u *unsaved) bool { return u.last || u.written < len(u.data) }) {
		var err error
		d.polls.try(func() { err = d.lookAround() })
		return err
	}
	if err := d.claim(); err != nil {
		return err
	}
	var failed error
	ready := slices.Clone(d.unsaved)
	for i, u := range d.unsaved {
		if failed = d.put(u); failed != nil { // those before it are still finished, so that they can make room
			ready = ready[:i]
			break
		}
	}
	if err := d.syncAll(ready); err != nil {
		for _, u := range ready { // a sync that has failed once may then succeed without the bytes
			u.written = 0
		}
		return err
	}
	if len(ready) > 0 {
		d.noteRun(ready[len(ready)-1].piece)
	}
	for _, u := range ready {
		if !u.last {
			continue
		}
		to := d.path(u.piece.Key())
		switch err := os.Rename(d.path(u.key()), to); {
		case err == nil:
			u.piece.Unchecked = false // from now on only its note says
			d.add(&kept{Piece: u.piece, made: time.Now(), modified: time.Now().Round(0)})
			d.changed(filepath.Dir(to))
		case isFull(err) || !d.isIntact(u):
			return err
		default: // only its folder is at fault
			if d.stranded = append(d.stranded, u.key()); len(d.stranded) == 1 {
				d.rescueAt = time.Time{}
			}
		}
		d.unsaved = slices.DeleteFunc(d.unsaved, func(other *unsaved) bool { return other == u })
	}
	if failed == nil {
		d.rescueStranded()
		d.growReserve()
	}
	return failed
}

// put writes what a piece's file lacks. If that is its end, it makes its folder.
func (d *disk) put(u *unsaved) error {
	if !d.isIntact(u) {
		if err := d.makeWay(u); err != nil {
			return err
		}
		if u.piece.Unchecked { // this may be another disk than has its note
			if err := d.noteUnread(u.piece); err != nil {
				return err
			}
		}
		u.written = 0
		d.changed(d.path(""))
	}
	file, err := os.OpenFile(d.path(u.key()), os.O_WRONLY|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(u.data[u.written:], int64(u.written))
	if err == nil && u.written == 0 {
		err = file.Truncate(int64(len(u.data)))
	}
	u.file, _ = file.Stat() // without it, the next write begins anew
	if err = cmp.Or(err, file.Close()); err != nil {
		return err
	}
	u.written = len(u.data)
	if !u.last {
		return nil
	}
	hour := filepath.Dir(d.path(u.piece.Key()))
	if _, err := os.Stat(hour); err != nil {
		if err := os.MkdirAll(hour, 0o750); isFull(err) { // for any other fault, the piece is stranded
			return err
		}
		d.changed(filepath.Dir(hour))
	}
	return nil
}

// isIntact reports whether a piece's file is as it was left.
func (d *disk) isIntact(u *unsaved) bool {
	there, err := os.Stat(d.path(u.key()))
	return err == nil && os.SameFile(there, u.file) && there.Size() == u.file.Size()
}

// makeWay moves what is where a piece is to be written, unless that is the piece itself.
func (d *disk) makeWay(u *unsaved) error {
	if d.holdsOnly(u.key(), u) {
		return nil
	}
	return d.strand(u.key())
}

// holdsOnly reports whether a file has nothing but some of a piece, or is not there.
func (d *disk) holdsOnly(key string, u *unsaved) bool {
	there, err := os.ReadFile(d.path(key))
	return errors.Is(err, fs.ErrNotExist) || err == nil && (bytes.HasPrefix(u.data, there) || archive.Salvage(there).SameAs(u.piece))
}

func (d *disk) changed(dir string) {
	if !slices.Contains(d.unsynced, dir) {
		d.unsynced = append(d.unsynced, dir)
	}
}

// syncAll syncs some pieces and the folders that have changed, side by side.
func (d *disk) syncAll(pieces []*unsaved) error {
	const atOnce = 16
	var syncs errgroup.Group
	syncs.SetLimit(atOnce)
	for _, u := range pieces {
		syncs.Go(func() error { return d.syncPath(d.path(u.key()), os.O_WRONLY) })
	}
	for _, dir := range d.unsynced {
		syncs.Go(func() error {
			if err := d.syncDir(dir); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
				return err
			}
			return nil
		})
	}
	err := syncs.Wait()
	if err == nil {
		d.unsynced = nil
	}
	return err
}
