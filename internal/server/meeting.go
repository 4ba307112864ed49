package server

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/durable"
)

// A relay with a secret and no --peers is alone until another calls it. From then on it is in a cluster, since the
// caller relies on its answer, and it would otherwise deny the caller's cameras and confirm revocations without it.

// joinedFile, in a --state-dir, says so to the next process that has no --peers.
const joinedFile = "joined"

// clustered reports whether the relay has been set to be in a cluster, or has been joined by one.
func (s *Server) clustered() bool { return s.config.clustered() || s.joined.Load() }

// recallJoining follows the locking of the --state-dir. Once the settings lead to peers, a start without them leaves the cluster.
func (s *Server) recallJoining() {
	path := filepath.Join(s.config.StateDir, joinedFile)
	if s.config.clustered() || s.config.Secret == "" || s.config.nameless() {
		os.Remove(path)
	} else if _, err := os.Stat(path); err == nil {
		s.joined.Store(true)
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
	if s.config.StateDir != "" {
		if err := durable.Replace(filepath.Join(s.config.StateDir, joinedFile), func(io.Writer) error { return nil }); err != nil {
			s.log.Error("a restart without --peers will forget the relay that has joined", "error", err)
		}
	}
	return nil
}
