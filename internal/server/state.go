package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/steadycast/steadycast/internal/server/durable"
	"github.com/steadycast/steadycast/internal/server/memberfile"
)

// lastSavePatience is how long a relay that stops waits for its disk.
const lastSavePatience = 4 * time.Second

// state is where a relay keeps its members, history and webhook events. Revocations need a --state-dir, and are kept by denials.
type state struct {
	dir     string // empty if it keeps none
	former  string // the default one, if it has since been given a --state-dir
	lost    bool   // it should, and cannot
	lock    *flock.Flock
	keepers []*durable.Keeper

	members *durable.Keeper // one of those
	known   atomic.Pointer[memberfile.Known]
}

// openState follows openDenials, which locks a --state-dir.
func (s *Server) openState() {
	s.closers = append(s.closers, s.closeState)
	if s.state.dir = s.config.StateDir; s.config.StateHome == nil || s.config.namedByChance() {
		return
	}
	home, err := s.config.StateHome()
	usual := filepath.Join(home, "steadycast", "relays", url.QueryEscape(string(s.addrs.URL)))
	if s.state.dir != "" {
		if err == nil && s.state.lockDir(usual) == nil { // which fails if there is none
			s.state.former = usual
		}
		return
	}
	if err == nil {
		err = s.state.take(usual)
	}
	if s.state.lost = err != nil; s.state.lost {
		s.log.Error("a restart will lose this relay's members, history and waiting webhooks; give it a --state-dir", "error", err)
	}
}

// file returns the path of one in the state's directory, or nothing if there is none.
func (st *state) file(name string) string {
	if st.dir == "" {
		return ""
	}
	return filepath.Join(st.dir, name)
}

// namedByChance reports whether the relay's name has whichever port was free. No later process has that name.
func (c Config) namedByChance() bool {
	_, port, _ := net.SplitHostPort(c.Listen)
	return c.URL == "" && cmp.Or(port, "0") == "0"
}

func (st *state) take(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := st.lockDir(dir); err != nil {
		return err
	}
	st.dir = dir
	return nil
}

func (st *state) lockDir(dir string) error {
	lock := flock.New(filepath.Join(dir, "lock"))
	if locked, err := lock.TryLock(); !locked {
		return cmp.Or(err, fmt.Errorf("another relay with the same --url is using %s", dir))
	}
	st.lock = lock
	return nil
}

// keepInFolder is keepOnDisk for a file that is kept with or without a --state-dir.
func (s *Server) keepInFolder(folder string, fileIn func(directory string) durable.Copy, interval time.Duration) *durable.Keeper {
	file := fileIn(filepath.Join(s.state.dir, folder))
	if former := filepath.Join(s.state.former, folder); s.state.former != "" && areTwoFolders(former, filepath.Join(s.state.dir, folder)) {
		s.log.Info("moving what was kept without a --state-dir into it", "from", former)
		file = &durable.Moving{Copy: file, From: fileIn(former), Folder: former}
	}
	return s.keepOnDisk(folder, file, interval)
}

// keepOnDisk loads a file, and saves it at an interval and as the relay stops. It may be called only while the relay opens.
func (s *Server) keepOnDisk(what string, file durable.Copy, interval time.Duration) *durable.Keeper {
	k := durable.Keep(file, interval, s.log.With("of", what))
	s.state.keepers = append(s.state.keepers, k)
	return k
}

// areTwoFolders reports whether the first exists, and the second is not just another path to it.
func areTwoFolders(first, second string) bool {
	a, err := os.Stat(first)
	b, _ := os.Stat(second)
	return err == nil && !os.SameFile(a, b)
}

func (st *state) awaitLoads(ctx context.Context) {
	for _, k := range st.keepers {
		k.AwaitLoad(ctx)
	}
}

// unsaved reports whether a restart would lose something.
func (st *state) unsaved() bool {
	return st.lost || slices.ContainsFunc(st.keepers, (*durable.Keeper).Failing)
}

// each has all the Keepers save at once.
func (st *state) each(ctx context.Context, save func(*durable.Keeper, context.Context) error) error {
	failures := make([]error, len(st.keepers))
	var saving sync.WaitGroup
	for i, k := range st.keepers {
		saving.Go(func() { failures[i] = save(k, ctx) })
	}
	saving.Wait()
	return errors.Join(failures...)
}

func (s *Server) closeState() {
	ctx, cancel := context.WithTimeout(context.Background(), lastSavePatience)
	defer cancel()
	if err := s.state.each(ctx, (*durable.Keeper).Stop); err != nil {
		s.log.Error("stopping with some state unsaved", "directory", s.state.dir, "error", err)
	}
	if s.state.lock != nil {
		s.state.lock.Close()
	}
}
