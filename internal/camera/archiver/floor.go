package archiver

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// floor does for a fleet's whole directory what mounts does for a folder, since a camera that rests, or is a guest, has none open.
type floor struct {
	stop   context.CancelFunc
	done   chan struct{}
	hidden atomic.Bool // some of what a disk has covered is yet to be moved onto it

	// lock is on the directory itself. It keeps other programs from starting there, as the locks of resting cameras cannot.
	lock    *flock.Flock
	place   place
	covered []place
}

func (f *Fleet) watchFloor(ctx context.Context) {
	ctx, f.floor.stop = context.WithCancel(ctx)
	f.floor.done = make(chan struct{})
	opened := make(chan struct{})
	defer func() {
		select {
		case <-opened:
		case <-time.After(time.Second): // the disk has stalled
		}
	}()
	go func() {
		defer close(f.floor.done)
		f.followFloor()
		for close(opened); sleep(ctx, flushEvery); {
			f.followFloor()
		}
		f.followFloor()
		for _, p := range append(f.floor.covered, f.floor.place) {
			p.close()
		}
		f.floor.lock.Close()
	}()
}

func (f *Fleet) followFloor() {
	fl := &f.floor
	if !fl.place.isAt(f.config.Dir) {
		if fl.place.mayBeCovered() {
			fl.covered = append(fl.covered, fl.place)
			fl.hidden.Store(true)
		} else {
			fl.place.close()
		}
		fl.lock.Close()
		fl.place = openPlace(f.config.Dir)
	}
	fl.lock.TryLock() // a sibling may have it, and not every system locks a directory
	for len(fl.covered) > 0 {
		if err := f.uncover(fl.covered[0]); err != nil {
			f.complain.Do(func() { f.config.Log.Error(errHidden.Error(), "why", err) })
			return
		}
		fl.covered[0].close()
		fl.covered = fl.covered[1:]
	}
	fl.hidden.Store(false)
}

// uncover moves each camera's files onto the disk.
func (f *Fleet) uncover(old place) (failed error) {
	folders, _ := fs.ReadDir(old.FS(), ".") // it may be a disk that has died
	for _, folder := range folders {
		if !folder.IsDir() || token.CheckCamera(folder.Name()) != nil {
			continue
		}
		c := f.config
		c.Camera = folder.Name()
		d := newDisk(c)
		root, err := old.OpenRoot(c.Camera)
		if err == nil {
			err = errors.Join(d.empty(root), root.Close())
		}
		if failed == nil {
			failed = err
		}
		if d.outdated.Load() && !f.yielded.Load() {
			if _, a, err := f.started(c.Camera); err == nil {
				a.disk.outdated.Store(true)
			}
		}
	}
	return failed
}

// close has one more try, and fails if anything stays hidden.
func (fl *floor) close() error {
	fl.stop()
	select {
	case <-fl.done:
	case <-time.After(closePatience):
	}
	if fl.hidden.Load() {
		return errHidden
	}
	return nil
}

// isAGateways reports whether the camera is a pilot of a running gateway's, though it may be resting and have no lock.
// Only a pilot has had notes of its keys. An agent's own camera may lie beside those.
func (c Config) isAGateways() bool {
	if _, err := os.Stat(filepath.Join(c.Dir, c.Camera, notesFolder)); err != nil {
		return false
	}
	lock := flock.New(c.Dir, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return !free && err == nil
}
