package server

import (
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/mounted"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/overview"
)

// A directory store with no shared folder is either new, or the bare place of a share. A relay that has never seen the folder asks its peers which.

// newStore decides whether a store without the shared folder may pass for an empty one.
type newStore struct {
	*Server
	folder *mounted.Disk
	isNew  atomic.Bool
	asking singleflight.Group
}

func (s *Server) sharesADirectory() bool { return s.config.Share && s.recordings.disk != nil }

// watchFolder has the folder known to have been there, though only another relay has been asked for it.
func (s *Server) watchFolder() {
	if s.sharesADirectory() {
		look := func() { s.recordings.shared.List(s.life, "none", "", 1) }
		look()
		s.every(time.Second, look)
	}
}

// folderWord returns what peers are told.
func (s *Server) folderWord() overview.Folder {
	if !s.sharesADirectory() {
		return overview.Folder{}
	}
	seen, known := s.recordings.newStore.folder.Seen()
	return overview.Folder{Seen: seen, Unsure: !known, New: s.recordings.newStore.isNew.Load()}
}

// confirm returns nil if the store is new. It waits a moment for peers that are starting too.
func (n *newStore) confirm() error {
	const patience, pause = 3 * time.Second, 250 * time.Millisecond
	if n.isNew.Load() {
		return nil
	}
	_, err, _ := n.asking.Do("", func() (any, error) {
		for began := time.Now(); ; time.Sleep(pause) {
			if final, err := n.askPeers(); final || time.Since(began) > patience || n.life.Err() != nil {
				return nil, err
			}
		}
	})
	return err
}

// askPeers takes the store for new if no peer has seen the folder, and either one has found that out before or all have answered.
func (n *newStore) askPeers() (final bool, _ error) {
	members, err := n.denials.members(n.life)
	if err != nil {
		return false, err
	}
	if len(members.All) == 0 && (members.Complete || !members.Expected) { // only for now, since a peer may yet find this one
		return true, nil
	}
	words, silent := make([]overview.Folder, len(members.All)), make([]bool, len(members.All))
	eachAtOnce(members.All, func(i int, peer session.Address) {
		var report overview.Report
		no := n.askPeer(n.life, peer, "/peer/report", url.Values{"limit": {"0"}, "only": {"viewers"}}, &report)
		words[i], silent[i] = report.Folder, report.Folder.Unsure || no != nil && !slices.Contains(members.Retired, peer)
	})
	if i := slices.IndexFunc(words, func(w overview.Folder) bool { return w.Seen }); i >= 0 {
		return true, fmt.Errorf("%s is missing, though %s has seen it: %w; mount it, or to begin an empty store, create that folder", n.folder.Path, members.All[i], mounted.ErrAway)
	}
	allAnswered := members.Complete && !slices.Contains(silent, true)
	if allAnswered || slices.ContainsFunc(words, func(w overview.Folder) bool { return w.New }) {
		n.isNew.Store(true)
		return true, nil
	}
	return false, fmt.Errorf("the store has no %s, and a relay that may have seen one does not answer; start the others, or if the store is new, create %s", archive.SharedFolder, n.folder.Path)
}
