// Package statedir keeps a relay's revocations on its disk.
//
// They are in one file, which is only ever replaced whole, by a rename, once its successor has been flushed.
// So a crash or a full disk leaves the last one that Save confirmed.
package statedir

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/server/durable"
)

const (
	// File has the state.
	File = "revocations.json"
	// StartFile is made by an operator, as word that an empty relay need not wait for its peers.
	StartFile = "start-empty"

	version = 1
)

type stored struct {
	Version int    `json:"version"`
	Digest  string `json:"digest"` // of the list, against damage that still parses
	denylist.State
}

// Dir is a state directory that this process has to itself.
type Dir struct {
	path string
	lock *flock.Flock
}

// Open makes a directory if need be, locks it, and returns the state that it holds.
func Open(path string) (*Dir, denylist.State, error) {
	d := &Dir{path, flock.New(filepath.Join(path, "lock"))}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, denylist.State{}, err
	}
	durable.SyncDir(filepath.Join(path, "..")) // which need not be readable, if somebody else made this one
	if locked, err := d.lock.TryLock(); !locked {
		return nil, denylist.State{}, cmp.Or(err, fmt.Errorf("another relay is using %s; give each a directory of its own", path))
	}
	state, err := d.read()
	if err != nil {
		d.Close()
		return nil, state, err
	}
	return d, state, nil
}

// Close lets go of the directory.
func (d *Dir) Close() { d.lock.Close() }

func (d *Dir) read() (denylist.State, error) {
	name := filepath.Join(d.path, File)
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return denylist.State{List: revocation.Of()}, nil
	} else if err != nil {
		return denylist.State{}, err
	}
	var s stored
	switch err := json.Unmarshal(text, &s); {
	case s.Version > version:
		return s.State, fmt.Errorf("%s has format %d, and this relay reads up to %d; run a later release", name, s.Version, version)
	case err != nil || s.List == nil || s.List.Digest() != s.Digest:
		return s.State, fmt.Errorf("%s is damaged; replace it with another relay's or a backup, or move it away, and this relay will ask its peers", name)
	}
	return s.State, nil
}

// Save returns nil once a state would survive a loss of power. Calls must not overlap.
func (d *Dir) Save(state denylist.State) error {
	return durable.Replace(filepath.Join(d.path, File), func(w io.Writer) error {
		return json.NewEncoder(w).Encode(stored{version, state.List.Digest(), state})
	})
}

// TakeStartFile reports whether an operator has made StartFile, and removes it: their word is good once.
func (d *Dir) TakeStartFile() bool { return os.Remove(filepath.Join(d.path, StartFile)) == nil }
