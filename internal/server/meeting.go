package server

import (
	"context"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/durable"
)

// A relay with a secret and no --peers is alone until another calls it. From then on it is in a cluster, since the
// caller relies on its answer, and it would otherwise deny the caller's cameras and confirm revocations without it.

// joinedFile is in the state's directory while a relay that joined is a member, and has not said goodbye. The next process
// with no --peers then counts its members. Without the file it is alone, as its settings say, until it is called again.
const joinedFile = "joined"

// clustered reports whether the relay has been set to be in a cluster, or has been joined by one.
func (s *Server) clustered() bool { return s.config.clustered() || s.joined.Load() }

// recallJoining follows the locking of the state's directory. Once the settings lead to peers, a start without them leaves the cluster.
func (s *Server) recallJoining(dir string) {
	path := filepath.Join(dir, joinedFile)
	switch _, err := os.Stat(path); {
	case dir == "" || err != nil:
	case s.config.clustered() || s.config.Secret == "" || s.config.nameless():
		os.Remove(path)
	default:
		s.joined.Store(true)
	}
}

// saveJoining makes or removes the joinedFile.
func (s *Server) saveJoining() error {
	s.savingJoined.Lock()
	defer s.savingJoined.Unlock()
	accompanied, err := ask(s.life, s, func(r *relay.Relay, _ units.Instant) bool {
		return slices.Contains(slices.Collect(maps.Values(r.Cluster().Standings())), cluster.Member)
	})
	path := s.state.file(joinedFile)
	switch _, missing := os.Stat(path); {
	case err != nil || path == "" || accompanied == (missing == nil):
		return nil
	case accompanied:
		return durable.Replace(path, func(io.Writer) error { return nil })
	}
	return os.Remove(path)
}

// keepJoining may be left behind, since nothing can interrupt a disk that hangs.
func (s *Server) keepJoining() {
	complain := rate.Sometimes{Interval: complainEvery}
	s.every(250*time.Millisecond, func() {
		if err := s.saveJoining(); err != nil {
			complain.Do(func() {
				s.log.Error("a restart without --peers may miscount the relays that have joined", "error", err)
			})
		}
	})
}

// flushJoining is for a stop, which may come just after a peer's goodbye.
func (s *Server) flushJoining(ctx context.Context) {
	if !s.joined.Load() {
		return
	}
	saved := make(chan error, 1)
	go func() { saved <- s.saveJoining() }()
	select {
	case <-saved: // keepJoining tells of a disk that fails
	case <-ctx.Done():
	}
}

var cannotJoin = refuse(http.StatusConflict, "this relay has no name by which to be in a cluster; start it with --url and --peers")

// meet counts a peer that has shown the cluster's secret. It precedes any answer on which that peer may become ready.
func (s *Server) meet(ctx context.Context, peer session.Address) *problem {
	if peer == "" || peer == s.addrs.URL || s.sample.Load().snapshot.Standings[peer] != "" {
		return nil
	}
	if s.config.nameless() {
		return cannotJoin
	}
	if s.endpoint.Do(ctx, func(now units.Instant) { s.relay.Cluster().Meet(now, peer, s.carry) }) != nil {
		return stuck
	}
	if s.clustered() || s.joined.Swap(true) {
		return nil
	}
	s.log.Info("another relay has joined this one; name it in --peers too", "relay", peer)
	s.goroutines.Go(s.keepCopies)
	s.goroutines.Go(func() { s.steal.Run(s.life) })
	go s.keepJoining()
	s.saveJoining() // which that tries again
	return nil
}
