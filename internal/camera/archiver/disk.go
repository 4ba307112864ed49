package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/steadycast/steadycast/internal/archive"
)

// disk is one camera's folder. Each of its steps can be repeated after a failure, and is on the disk when it returns.
type disk struct {
	Config
	inventory
	lock *flock.Flock
	open *os.File
	// sync makes a file's contents, or a directory's names, outlast a loss of power.
	sync func(*os.File) error
}

func newDisk(c Config) *disk {
	c.Dir = filepath.Clean(c.Dir)
	return &disk{Config: c, lock: flock.New(filepath.Join(c.Dir, c.Camera, "lock")), sync: syncFile}
}

func (d *disk) path(key string) string { return archive.Dir(d.Dir).Path(d.Camera, key) }

var errTaken = errors.New("another agent is recording a camera of this name there; stop it, or give this one another directory")

// isPermanent tells a mistake in the settings from a disk that may recover.
func isPermanent(err error) bool {
	return slices.ContainsFunc([]error{errTaken, fs.ErrPermission, fs.ErrNotExist, fs.ErrExist, syscall.ENOTDIR, syscall.EROFS, syscall.ENAMETOOLONG},
		func(kind error) bool { return errors.Is(err, kind) })
}

// claim makes the folder this process's, for as long as that lives.
func (d *disk) claim() error {
	if err := d.makeDir(d.path("")); err != nil {
		return err
	}
	ours, err := d.lock.TryLock()
	if err == nil && !ours {
		err = errTaken
	}
	return err
}

func (d *disk) close() {
	d.open.Close()
	d.lock.Close()
}

// makeDir makes a directory and those above it, each of which is named on the disk before anything is put in it.
func (d *disk) makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(dir) == dir {
		return err
	}
	if err := d.makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o750); err != nil { // another camera's agent may have just made it
		return err
	}
	return d.syncDir(filepath.Dir(dir))
}

func (d *disk) syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return d.sync(f)
}

// recover finishes what a crash has left, takes stock, and returns the last piece.
func (d *disk) recover() (archive.Piece, error) {
	last := archive.Piece{Recorder: fmt.Sprintf("%08x", rand.Uint32())}
	left, _, err := archive.Dir(d.Dir).Unfinished(d.Camera)
	if err == nil && left.Size > 0 {
		if err = d.append(write{piece: left}); err == nil {
			err = d.move(left)
		}
	}
	if err != nil {
		return last, err
	}
	var pieces []archive.Piece
	for p, err := range archive.Dir(d.Dir).Pieces(context.Background(), d.Camera, time.Time{}) {
		if err != nil {
			return last, err
		}
		pieces = append(pieces, p)
	}
	slices.SortStableFunc(pieces, func(a, b archive.Piece) int { return cmp.Compare(a.Number, b.Number) })
	if d.load(pieces, time.Now()); len(pieces) > 0 {
		last = pieces[len(pieces)-1]
	}
	return last, nil
}

// append leaves the open file ending with a write's bytes. They are all written anew
// after a failure, since a sync that has failed once may then succeed without them.
func (d *disk) append(w write) (err error) {
	if d.open == nil {
		if err := d.makeDir(d.path("")); err != nil {
			return err
		}
		file, err := os.OpenFile(d.path(archive.OpenKey), os.O_WRONLY|os.O_CREATE, 0o640)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Truncate(w.piece.Size-int64(len(w.data))), d.syncDir(d.path(""))); err != nil {
			file.Close()
			return err
		}
		d.open = file
	}
	if _, err := d.open.WriteAt(w.data, w.piece.Size-int64(len(w.data))); err != nil {
		return err
	}
	return d.sync(d.open)
}

// finish gives the open file its name, and adds it to the inventory.
func (d *disk) finish(p archive.Piece) error {
	err := d.move(p)
	if err == nil {
		d.add(p, time.Now())
	}
	return err
}

func (d *disk) move(p archive.Piece) error {
	d.open.Close()
	d.open = nil
	to := d.path(p.Key())
	if err := d.makeDir(filepath.Dir(to)); err != nil {
		return err
	}
	// It is gone if this step is being repeated, or somebody has emptied the folder.
	if err := os.Rename(d.path(archive.OpenKey), to); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.syncDir(filepath.Dir(to)); err != nil {
		return err
	}
	return d.syncDir(d.path(""))
}

// remove deletes a piece, and its hour's and its day's folders if that empties them.
func (d *disk) remove(p *kept) error {
	file := d.path(p.Key())
	if err := os.Remove(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.forget(p)
	if hour := filepath.Dir(file); time.Since(p.Start) > 2*time.Hour && os.Remove(hour) == nil { // no piece is on its way there
		os.Remove(filepath.Dir(hour))
	}
	return nil
}

// expire deletes what is older than the operator wants kept, until ctx ends.
func (d *disk) expire(ctx context.Context) {
	for wait := time.Second; d.Keep > 0 && sleep(ctx, wait); {
		wait = time.Second
		for p, sent := d.oldest(); p != nil && time.Since(p.made) > d.Keep; p, sent = d.oldest() {
			if err := d.remove(p); err != nil {
				d.Log.Error("an old piece of the recording cannot be deleted", "why", err)
				wait = time.Minute
				break
			}
			if !sent && d.Store != nil {
				d.Log.Warn("--record-keep has deleted a piece that the store had not confirmed", "from", archive.Time{Time: p.Start}, "for", p.Length)
			}
		}
	}
}

// short reports whether the disk has less than 1 GiB and a tenth of its room left.
func (d *disk) short() bool {
	free, size := space(d.path(""))
	return free < min(1<<30, size/10)
}
