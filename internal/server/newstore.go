package server

import (
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/mounted"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/server/share"
)

// A directory store with no shared folder is either new, or the bare place of a share. A relay that has never seen the folder asks its peers which.

const shortestPause = 250 * time.Millisecond // between two questions to peers that do not all answer

// newStore decides whether a store without the shared folder may pass for an empty one.
type newStore struct {
	*Server
	folder *mounted.Disk
	isNew  atomic.Bool // no peer has said otherwise since all answered, so a silent one need not be waited for
	asking singleflight.Group
	spared sync.Map // until when each peer that hung is not asked again, by its address
}

func (s *Server) sharesADirectory() bool { return s.config.Share && s.recordings.disk != nil }

// watchFolder has the folder known to have been there, though only another relay has been asked for it.
func (s *Server) watchFolder() {
	if !s.sharesADirectory() {
		return
	}
	unasked := share.OnDisk(s.recordings.newStore.folder, func() error { return nil })
	look := func() { unasked.List(s.life, "none", "", 1) }
	look()
	s.goroutines.Go(s.recordings.newStore.keepAsking)
	s.every(time.Second, look)
}

// keepAsking learns what the peers know before any of them dies. It asks ever more seldom, since one may never answer.
func (n *newStore) keepAsking() {
	const longestPause = 30 * time.Second
	for began := time.Now(); ; {
		if seen, _ := n.folder.Seen(); !seen {
			n.ask()
		}
		pause := min(max(time.Since(began)/10, shortestPause), longestPause)
		if n.isNew.Load() {
			pause = longestPause
		}
		select {
		case <-time.After(pause):
		case <-n.life.Done():
			return
		}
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
	const patience = 3 * time.Second
	for began := time.Now(); ; time.Sleep(shortestPause) {
		if final, err := n.ask(); final || time.Since(began) > patience || n.life.Err() != nil {
			return err
		}
	}
}

// ask is askPeers, shared by the callers of one moment.
func (n *newStore) ask() (final bool, _ error) {
	result, err, _ := n.asking.Do("", func() (any, error) { return n.askPeers() })
	return result.(bool), err
}

// wordOf asks one peer. While the store passes for new, one that hangs is left out for a few seconds, or it would hold up each of a request's calls.
func (n *newStore) wordOf(peer session.Address) (_ overview.Folder, answered bool) {
	began := time.Now()
	if until, hung := n.spared.Load(peer); hung && n.isNew.Load() && began.Before(until.(time.Time)) {
		return overview.Folder{}, false
	}
	var report overview.Report
	no := n.askPeer(n.life, peer, "/peer/report", url.Values{"limit": {"0"}, "only": {"viewers"}}, &report)
	if took := time.Since(began); took >= peerPatience {
		n.spared.Store(peer, began.Add(5*took))
	}
	return report.Folder, no == nil
}

// askPeers takes the store for new if no peer has seen the folder, and either some relay has found that out before or all have answered.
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
		word, answered := n.wordOf(peer)
		words[i], silent[i] = word, word.Unsure || !answered && !slices.Contains(members.Retired, peer)
	})
	if i := slices.IndexFunc(words, func(w overview.Folder) bool { return w.Seen }); i >= 0 {
		n.isNew.Store(false)
		return true, fmt.Errorf("%s is missing, though %s has seen it: %w; mount it, or to begin an empty store, create that folder", n.folder.Path, members.All[i], mounted.ErrAway)
	}
	allAnswered := members.Complete && !slices.Contains(silent, true)
	if allAnswered || n.isNew.Load() || slices.ContainsFunc(words, func(w overview.Folder) bool { return w.New }) {
		n.isNew.Store(true)
		return true, nil
	}
	return false, fmt.Errorf("the store has no %s, and a relay that may have seen one does not answer; start the others, or if the store is new, create %s", archive.SharedFolder, n.folder.Path)
}
