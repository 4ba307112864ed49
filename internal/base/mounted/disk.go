// Package mounted tells a directory from the bare place that is left when its disk is not mounted.
// What is read there passes for empty, and what is written there is hidden by the disk's return.
package mounted

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// ErrAway is wrapped by the error of a Disk that is not there.
var ErrAway = errors.New("its disk has failed or is not mounted")

// Disk follows the one that a directory is on. Its calls may overlap, and hang when the disk does.
type Disk struct {
	Path string
	// Lasting says that the directory is never deleted, so that once it has been seen, its lack means that its disk is away.
	// So does another directory in its place, which it tells by a file that it leaves there.
	// That is all that shows in a container, or on a share whose server lacks the disk.
	Lasting bool
	// Note, if set, is a file in which the next process learns what this one has seen. Deleting it is an operator's word to go on.
	Note string

	existed atomic.Pointer[bool] // as in seen

	mu    sync.Mutex
	good  mount // where the directory was when it last passed
	seen  sighting
	noted bool // Note has seen
	away  bool // at the last Check
}

// mount identifies a mounted file system, as far as the system tells them apart.
type mount struct {
	exists     bool
	device, id uint64
}

func mountOf(path string) mount {
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() {
		return mount{}
	}
	return mount{true, device(info), mountID(path)}
}

// sighting is what is remembered of a directory. Numbers of devices and mounts are not, since they change with each mounting.
type sighting struct {
	Path    string   `json:"path"`
	Existed bool     `json:"existed"`
	Mark    string   `json:"mark,omitempty"`
	Points  []string `json:"mount_points"` // the nearest above it, before and after links are followed
}

// pointOf returns the nearest mount point at or above a path, of which the end may be missing.
func pointOf(path string) string {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if here := mountOf(path); here.exists && here != mountOf(filepath.Dir(path)) {
			break
		}
	}
	return path
}

func isWithin(path, folder string) bool {
	const slash = string(filepath.Separator)
	return strings.HasPrefix(path+slash, folder+slash)
}

// Check returns an error while the directory is beneath a mount point that it was seen on, or that the system is set to mount.
func (d *Disk) Check() error {
	now := mountOf(d.Path)
	d.mu.Lock()
	mark := d.seen.Mark
	asBefore := now.exists && now == d.good && !d.away && (mark != "" || !d.Lasting)
	d.mu.Unlock()
	if asBefore && !lacks(d.Path, mark) {
		return nil
	}
	path, err := filepath.Abs(d.Path)
	if err != nil {
		return err
	}
	if Awaited(path) {
		return fmt.Errorf("%s: %w; mount it, or take it out of %s and the mount units", d.Path, ErrAway, Fstab)
	}
	paths := []string{path, leadsTo(path, mostLinks)}
	sees := sighting{Path: path, Existed: now.exists, Points: []string{pointOf(paths[0]), pointOf(paths[1])}}

	d.mu.Lock()
	defer d.mu.Unlock()
	defer func() { d.existed.Store(new(d.seen.Existed)) }()
	d.recall(path)
	replaced := now.exists && lacks(path, d.seen.Mark)
	d.away = d.Lasting && d.seen.Existed && !now.exists || replaced
	for i, was := range d.seen.Points[:min(len(d.seen.Points), len(paths))] {
		d.away = d.away || isWithin(paths[i], was) && len(sees.Points[i]) < len(was)
	}
	if d.away {
		return d.explain(replaced)
	}
	sees.Mark = d.seen.Mark
	if d.Lasting && now.exists && sees.Mark == "" {
		sees.Mark = markOf(path)
	}
	if d.Note != "" && (!d.noted || sees.Existed != d.seen.Existed || sees.Mark != d.seen.Mark || !slices.Equal(sees.Points, d.seen.Points)) {
		d.noted = d.save(sees) == nil // without it, only the next process knows less
	}
	d.seen, d.good = sees, now
	return nil
}

func (d *Disk) explain(replaced bool) error {
	remedy, word := "mount it again", "restart"
	if replaced {
		remedy = "this is another folder than it had, so mount the first again, or copy all of the first into this one"
	}
	if d.noted {
		word = "delete " + d.Note
	}
	return fmt.Errorf("%s: %w; %s, or to go on without what it had, %s", d.Path, ErrAway, remedy, word)
}

// Seen reports whether the directory has been there, which is not known until a Check has read the Note. It does not wait for the disk.
func (d *Disk) Seen() (seen, known bool) {
	existed := d.existed.Load()
	return existed != nil && *existed, existed != nil
}

// recall reads the Note, and forgets what was seen if that has been deleted.
func (d *Disk) recall(path string) {
	if d.Note == "" || d.seen.Path != "" && !d.noted {
		return
	}
	var noted sighting
	switch text, err := os.ReadFile(d.Note); {
	case errors.Is(err, fs.ErrNotExist) && !d.away: // that was no word about this disk
		d.noted = false
	case errors.Is(err, fs.ErrNotExist):
		d.seen, d.noted = sighting{}, false
	case d.seen.Path == "" && json.Unmarshal(text, &noted) == nil && noted.Path == path:
		d.seen, d.noted = noted, true
	}
}

func (d *Disk) save(s sighting) error {
	next, err := os.OpenFile(d.Note+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := cmp.Or(json.NewEncoder(next).Encode(s), next.Sync(), next.Close()); err != nil {
		return err
	}
	return os.Rename(next.Name(), d.Note)
}
