package archiver

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/archive"
)

// While a disk is away, the recording goes to its mount point, which the disk hides when it comes. So each folder is kept open, to be emptied then.

var errHidden = errors.New("some of what was recorded while the disk was away is still beneath its mount point; unmount the disk, and merge that with it")

// place is a camera's folder, wherever its path leads by now.
type place struct {
	*os.Root
	known string // by the system, when it was opened
}

// mounts follows a camera's folder from one disk to another.
type mounts struct {
	place    place
	fetching sync.WaitGroup
	closing  atomic.Bool
	hidden   atomic.Int32 // folders that have not been emptied
}

// openPlace returns none if it cannot. Its pieces then only stay where they are.
func openPlace(folder string) (p place) {
	if root, err := os.OpenRoot(folder); err == nil {
		p = place{root, pathOf(root)}
	}
	return p
}

// isAt reports whether a path still leads to it.
func (p place) isAt(path string) bool {
	if p.Root == nil {
		return false
	}
	here, _ := p.Stat(".")
	there, _ := os.Stat(path)
	return os.SameFile(here, there)
}

// mayBeCovered tells a folder that a disk has been mounted over from one whose own disk has gone, that was moved, or that a link has turned from.
func (p place) mayBeCovered() bool {
	return p.Root != nil && p.known != "" && p.known == pathOf(p.Root) && !p.isAt(p.known)
}

// pathOf returns where an open folder is now, or nothing if the system does not say. Only Linux does.
func pathOf(folder *os.Root) string {
	file, err := folder.Open(".")
	if err != nil {
		return ""
	}
	defer file.Close()
	return openPath(file)
}

// moveIn is called once the camera's folder has been claimed anew.
func (d *disk) moveIn() {
	old := d.place
	d.place = openPlace(filepath.Join(d.Dir, d.Camera))
	if !old.mayBeCovered() {
		old.close()
		return
	}
	d.hidden.Add(1)
	d.fetching.Go(func() {
		defer old.close()
		if d.keepEmptying(old.Root) {
			d.hidden.Add(-1)
		}
	})
}

// keepEmptying tries until it works, or the recording ends, since an upload may yet make room.
func (d *disk) keepEmptying(folder *os.Root) bool {
	complain := rate.Sometimes{Interval: time.Minute}
	for ; ; time.Sleep(flushEvery) {
		last := d.closing.Load()
		err := d.empty(folder)
		if err == nil {
			return true
		}
		if complain.Do(func() { d.Log.Error(errHidden.Error(), "why", err) }); last {
			return false
		}
	}
}

func (p place) close() {
	if p.Root != nil {
		p.Close()
	}
}

// empty moves a folder's files to the camera's. It leaves any that this has, since the two may be one disk that is mounted twice.
func (d *disk) empty(folder *os.Root) error {
	return fs.WalkDir(folder.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil && name == "." { // it is a disk that has died
			return nil
		}
		if unfinished := path.Dir(name) == archive.Version || path.Dir(name) == "."; err != nil || unfinished || !entry.Type().IsRegular() {
			return err
		}
		to := filepath.Join(d.Dir, d.Camera, filepath.FromSlash(name))
		if _, err := os.Lstat(to); err == nil {
			return nil
		}
		if free, size := space(d.path("")); free < leastFree(size)/2 {
			return errors.New("the disk has no room for it beside new video")
		}
		d.wholes.take(func() {
			var data []byte
			if data, err = folder.ReadFile(name); err == nil {
				err = d.writeShared(to, data)
			}
		})
		there, missing := os.Stat(to)
		if here, _ := folder.Stat(name); err != nil || missing != nil || os.SameFile(here, there) { // the disk may have gone again
			return errors.Join(err, missing)
		}
		d.outdated.Store(true)
		if err := folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
