// Package statedir keeps a relay's revocations on its disk.
//
// They are in one file, which is only ever replaced whole, by a rename, once its successor has been flushed.
// So a crash or a full disk leaves the last one that Save confirmed.
package statedir

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/steadycast/steadycast/internal/base/mounted"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/server/durable"
)

const (
	// File has the state.
	File = "revocations.json"
	// StartFile is made by an operator, as word that a relay need not wait for its peers.
	StartFile = "start-empty"

	version = 1
)

type stored struct {
	Version int    `json:"version"`
	Digest  string `json:"digest"` // of the list, against damage that still parses
	// Rest is the same for all else. A file may lack it.
	Rest string `json:"rest,omitempty"`
	denylist.State
}

func digestOfRest(s denylist.State) string {
	text := fmt.Sprint(s.Founded, s.Followed, s.Members)
	for _, pass := range s.Edges {
		text += fmt.Sprint(" ", pass.Edge, " ", pass.ID, " ", pass.Expires.Unix())
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(text)))
}

// Dir is a state directory that this process has to itself.
type Dir struct {
	path string
	lock *flock.Flock
	file durable.File
	has  *denylist.State // what the file holds; nil if it is damaged
	// aside has the files that were found damaged, by name. One may have been a copy that was still being written.
	aside map[string]*durable.File
	disk  mounted.Disk
}

// Lock makes a directory if need be, and takes it. The first Keep finds what it holds.
func Lock(path string) (*Dir, error) {
	d := &Dir{path: path, disk: mounted.Disk{Path: path}, lock: flock.New(filepath.Join(path, "lock")), file: durable.File{Path: filepath.Join(path, File)}}
	if err := d.take(); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *Dir) take() error {
	if err := d.disk.Check(); err != nil {
		return err
	}
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	durable.SyncDir(filepath.Join(d.path, "..")) // which need not be readable, if somebody else made this one
	if locked, err := d.lock.TryLock(); !locked {
		return cmp.Or(err, fmt.Errorf("another relay is using %s; give each a directory of its own", d.path))
	}
	return nil
}

// Open is Lock, and returns the state that the directory holds.
func Open(path string) (*Dir, denylist.State, error) {
	d, err := Lock(path)
	if err != nil {
		return nil, denylist.State{}, err
	}
	state, err := d.read()
	if err != nil {
		d.Close()
		return nil, state, err
	}
	return d, state, nil
}

// Held reports whether it is still the directory at its path. It is not once its disk has failed, or has been unmounted.
func (d *Dir) Held() bool {
	held, _ := d.lock.Stat()
	there, _ := os.Stat(d.lock.Path())
	return d.lock.Locked() && os.SameFile(held, there)
}

// Hold takes the directory again if it is no longer Held, as after it was deleted, or its disk was mounted anew.
// It fails while that disk is unmounted, since what was written in its place would be hidden by its return.
func (d *Dir) Hold() error {
	if d.Held() {
		return nil
	}
	d.lock.Close() // some systems do not mount a disk again while anything of it is open
	return d.take()
}

// Close lets go of the directory.
func (d *Dir) Close() { d.lock.Close() }

func decode(file *durable.File) (stored, error) {
	s, mistake := stored{State: denylist.State{List: revocation.Of()}}, error(nil)
	err := file.Read(func(in io.Reader) error {
		text, err := io.ReadAll(in)
		s = stored{}
		switch malformed := json.Unmarshal(text, &s); {
		case err != nil:
			mistake = err
		case s.Version > version:
			mistake = fmt.Errorf("%s has format %d, and this relay reads up to %d; run a later release", file.Path, s.Version, version)
		case malformed != nil || s.List == nil || s.List.Digest() != s.Digest:
			mistake = fmt.Errorf("%s is damaged; replace it with another relay's or a backup, or move it away, and this relay will ask its peers", file.Path)
		}
		return mistake
	})
	return s, cmp.Or(mistake, err)
}

func (d *Dir) read() (denylist.State, error) {
	d.has = nil
	s, err := decode(&d.file)
	if err != nil {
		return denylist.State{}, err
	}
	if s.Rest != "" && s.Rest != digestOfRest(s.State) { // peers know all that, as they do for an empty disk
		return denylist.State{List: s.List}, nil
	}
	d.has = &s.State
	return s.State, nil
}

// Save returns nil once a state would survive a loss of power. Calls must not overlap.
func (d *Dir) Save(state denylist.State) error {
	err := d.file.Replace(func(w io.Writer) error {
		return json.NewEncoder(w).Encode(stored{Version: version, Digest: state.List.Digest(), Rest: digestOfRest(state), State: state})
	})
	if d.has = nil; err == nil {
		d.has = &state
	}
	return err
}

// Keep is Save, unless the file has that state already. A file that somebody has put in its place, as from a backup, is
// merged with the state, or kept aside if it is damaged. Keep then returns its list, for the caller to take even after an error.
func (d *Dir) Keep(state denylist.State) (found *revocation.List, err error) {
	if found = d.readAside(); d.file.Unread() {
		there, _ := d.read() // Save fails if it could not be opened
		found = found.Merge(there.List)
	}
	state.List = state.List.Merge(found)
	if d.has != nil && state.Equal(*d.has) {
		return found, nil
	}
	return found, d.Save(state)
}

// readAside returns the lists of the files that were kept aside, and have become whole since it last looked.
func (d *Dir) readAside() *revocation.List {
	found, known := revocation.Of(), d.aside
	d.aside = map[string]*durable.File{}
	entries, _ := os.ReadDir(d.path) // it is listed again at the next call
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, File+".damaged-") {
			d.aside[name] = cmp.Or(known[name], &durable.File{Path: filepath.Join(d.path, name)})
		}
	}
	for _, file := range d.aside {
		if !file.Unread() {
			continue
		}
		if s, err := decode(file); err == nil {
			found = found.Merge(s.List)
		}
	}
	return found
}

// TakeStartFile reports whether an operator has made StartFile, and removes it: their word is good once.
func (d *Dir) TakeStartFile() bool { return os.Remove(filepath.Join(d.path, StartFile)) == nil }
