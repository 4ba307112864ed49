package archiver

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// recover finishes what a crash has left, and returns the piece that this run goes on from.
// That has a new Recorder, since a copy of the directory may go on from the same one.
func (d *disk) recover() (archive.Piece, error) {
	d.dropLeftCopy()
	if err := d.withReserve(func() error { return d.strand(archive.OpenKey) }); err != nil {
		return archive.Piece{}, err
	}
	if !d.guest.Load() {
		d.stranded = slices.Collect(archive.Dir(d.Dir).UnfinishedKeys(d.Camera))
	}
	d.rescueAt = time.Time{}
	d.rescueStranded()
	last, _ := d.newest("")
	if d.recordedElsewhere(last) {
		last = archive.Piece{Number: last.Number}
	}
	last.Recorder = archive.NewRecorder()
	return last, nil
}

// adoptUnfinished is recover for a guest that has taken the lock, and may be writing.
func (d *disk) adoptUnfinished() {
	d.stranded = slices.DeleteFunc(slices.Collect(archive.Dir(d.Dir).UnfinishedKeys(d.Camera)), d.isWriting)
	d.rescueAt = time.Time{}
}

func (d *disk) isWriting(key string) bool {
	return slices.ContainsFunc(d.unsaved, func(u *unsaved) bool { return u.key() == key })
}

// strand moves an unfinished file out of the way, to where it is still read.
func (d *disk) strand(key string) error {
	aside := archive.Piece{Recorder: archive.NewRecorder()}.UnfinishedKey()
	if err := os.Rename(d.path(key), d.path(aside)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	d.stranded, d.rescueAt = append(d.stranded, aside), time.Time{}
	return nil
}

// findStrays strands the unfinished files that a restored backup has brought, once they have stopped growing.
func (d *disk) findStrays() {
	sizes := map[string]int64{}
	for key := range archive.Dir(d.Dir).UnfinishedKeys(d.Camera) {
		info, err := os.Stat(d.path(key))
		if err != nil || slices.Contains(d.stranded, key) || d.isWriting(key) {
			continue
		}
		if size, seen := d.strays[key]; !seen || size != info.Size() {
			sizes[key] = info.Size()
		} else if key == archive.OpenKey { // a later restore may put another there
			_ = d.strand(key) // it is tried again
		} else {
			d.stranded = append(d.stranded, key)
		}
	}
	d.strays = sizes
}

// rescueStranded tries again each minute, so that no new video waits for an old piece.
func (d *disk) rescueStranded() {
	if time.Now().Before(d.rescueAt) || d.siblingMayWrite() { // an unfinished file may be that one's
		return
	}
	if !d.rescueAt.IsZero() && d.holdsLock() {
		d.findStrays()
	}
	d.rescueAt = time.Now().Add(time.Minute)
	var failed error
	d.stranded = slices.DeleteFunc(d.stranded, func(key string) bool {
		if failed == nil {
			failed = d.withReserve(func() error { return d.rescue(key) })
		}
		return failed == nil
	})
	if failed != nil {
		d.stranded = append(d.stranded[1:], d.stranded[0]) // so that it holds up no other
		d.Log.Error("some pieces of the recording cannot be put in their folders, so they are not uploaded yet", "pieces", len(d.stranded), "why", failed)
	}
}

// newest returns the last piece under a folder, of those that can be listed.
func (d *disk) newest(folder string) (archive.Piece, bool) {
	entries, _ := os.ReadDir(d.path(folder)) // taking stock reports it
	for _, entry := range slices.Backward(entries) {
		find := archive.ParseKey
		if entry.IsDir() {
			find = d.newest
		}
		if p, ok := find(path.Join(folder, entry.Name())); ok {
			return p, true
		}
	}
	return archive.Piece{}, false
}

// rescue makes a piece of what is whole in an unfinished file. If that is not all of it, the file is first set aside as it is.
func (d *disk) rescue(key string) error {
	file := d.path(key)
	data, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && len(data) == 0 {
		return os.Remove(file)
	}
	defer d.outdated.Store(true)
	whole := archive.Salvage(data)
	if err == nil && whole.Size == int64(len(data)) {
		if d.move(file, d.path(whole.Key())) == nil {
			_ = os.Remove(file) // which stays if both were links to one file
			return nil
		}
		if err := d.writeWhole(d.path(whole.Key()), data); err != nil { // it may be another user's, or its folder on another disk
			return err
		}
		return os.Remove(file)
	}
	for p, data := range archive.Remains(data) {
		if err := d.writeWhole(d.path(p.Key()), data); err != nil {
			return err
		}
	}
	aside := filepath.Join(d.Dir, d.Camera, "damaged", fmt.Sprintf("%s_%08x.mp4", time.Now().UTC().Format(archive.FileTime), rand.Uint32()))
	if err := d.makeDir(filepath.Dir(aside)); err != nil {
		return err
	}
	if err := os.Rename(file, aside); err != nil {
		return err
	}
	d.Log.Warn("an unfinished piece was torn or damaged; what is sound of it is in the recording, and all of it is set aside", "in", aside)
	return d.syncDir(filepath.Dir(aside))
}
