package server

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/history"
)

// A relay's keepers copy its history as that grows. Whoever has the record of a relay that is gone offers it to that
// relay's keepers, who change as members come and go. So there are two copies for as long as there are two relays.

const (
	// copyEvery is what the cluster loses of a relay's history when that dies.
	copyEvery = 2 * time.Second
	// An offer is repeated every offerEvery, since its taker may have restarted unnoticed.
	offerEvery = 20 * time.Second
	// mostCursors is far more than a relay has in use. To forget one costs only a copy from the beginning.
	mostCursors = 4096

	takeHistoryPath = "/peer/history/take"
)

// copying is one relay's record on its way from a peer or, if offered, to one.
type copying struct {
	peer, of session.Address
	offered  bool
}

// cursors is how far this relay has come with each copying from a peer.
type cursors struct {
	mu sync.Mutex
	at map[copying]history.Cursor
}

func (cs *cursors) get(c copying) history.Cursor {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.at[c]
}

func (cs *cursors) set(c copying, at history.Cursor) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.at == nil || len(cs.at) >= mostCursors {
		cs.at = map[copying]history.Cursor{}
	}
	cs.at[c] = at
}

func inRing(members []history.Member) []history.Member {
	slices.SortFunc(members, func(a, b history.Member) int { return cmp.Compare(a.Address, b.Address) })
	return members
}

func (s *Server) asMember() history.Member {
	return history.Member{Address: s.addrs.URL, Zone: s.config.Zone}
}

// copyings returns those that should be running, given the members that are up and the relays of which this one has records.
func (s *Server) copyings(members []history.Member, recorded []session.Address) (all []copying) {
	self := s.addrs.URL
	for i, m := range members {
		for _, keeper := range history.Keepers(members, i) {
			switch self {
			case keeper:
				all = append(all, copying{peer: m.Address, of: m.Address})
			case m.Address:
				all = append(all, copying{peer: keeper, of: self})
			}
		}
	}
	for _, of := range recorded {
		switch holders := history.Holders(members, of); {
		case !slices.Contains(holders, of):
			for _, keeper := range holders {
				all = append(all, copying{keeper, of, true})
			}
		case !slices.Contains(holders, self): // it was once a keeper
			all = append(all, copying{of, of, true})
		}
	}
	return slices.DeleteFunc(all, func(c copying) bool { return c.peer == self })
}

func (s *Server) keepCopies() {
	running := map[copying]context.CancelFunc{}
	var copiers sync.WaitGroup
	defer copiers.Wait()
	s.every(time.Second, func() {
		members := []history.Member{s.asMember()}
		for _, peer := range s.sample.Load().snapshot.Peers {
			members = append(members, history.Member{Address: peer.Address, Zone: string(peer.Zone)})
		}
		wanted := s.copyings(inRing(members), s.history.Relays())
		for c, stop := range running {
			if !slices.Contains(wanted, c) {
				stop()
				delete(running, c)
			}
		}
		for _, c := range wanted {
			if running[c] == nil {
				ctx, stop := context.WithCancel(s.life)
				running[c] = stop
				copiers.Go(func() { s.keepCopying(ctx, c) })
			}
		}
	})
}

func (s *Server) keepCopying(ctx context.Context, c copying) {
	for ctx.Err() == nil {
		pause := copyEvery
		if !c.offered {
			if more, _ := s.copyBatch(ctx, c); more {
				pause = copyEvery / 10 // catching up comes just after a relay has failed, when cores are short
			}
		} else if s.offerHistory(ctx, c.peer, c.of) {
			pause = offerEvery
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (s *Server) copyBatch(ctx context.Context, c copying) (more, answered bool) {
	cursor := s.historyCursors.get(c)
	parameters := url.Values{"of": {string(c.of)}, "run": {strconv.FormatUint(cursor.Run, 10)}, "serial": {strconv.FormatUint(cursor.Serial, 10)}}
	if c.of == s.addrs.URL {
		parameters.Set("before", strconv.FormatInt(s.historyBegan.UnixMilli(), 10))
	}
	var b history.Batch
	if s.fetchFromPeer(ctx, c.peer, "/peer/history/changes", parameters, &b) != nil {
		return false, false
	}
	s.history.Apply(b)
	s.noteMove(b)
	s.historyCursors.set(c, b.Next)
	return b.More, true
}

// copyAll reports whether this relay has come to have all that a peer has of some relay's record.
func (s *Server) copyAll(ctx context.Context, peer, of session.Address) (done bool) {
	for more := true; more; {
		more, done = s.copyBatch(ctx, copying{peer: peer, of: of})
	}
	return done
}

func (s *Server) offerHistory(ctx context.Context, peer, of session.Address) (taken bool) {
	return s.askToTake(ctx, peer, takeHistoryPath, url.Values{"of": {string(of)}})
}

func (s *Server) takeHistory(ctx context.Context, from session.Address, parameters url.Values) bool {
	return s.copyAll(ctx, from, session.Address(parameters.Get("of")))
}

// staying returns the peers that have answered, and are not about to stop.
func staying(answers map[session.Address]held) (members []history.Member) {
	for _, h := range answers {
		if !h.Leaving {
			members = append(members, history.Member{Address: h.Relay, Zone: h.Zone})
		}
	}
	return members
}

// takeBackHistory copies every record that this relay is to hold, from each peer that has some of it.
func (s *Server) takeBackHistory(ctx context.Context, peers []session.Address) {
	answers, _ := s.askWhatIsHeld(ctx, peers)
	members := inRing(append(staying(answers), s.asMember()))
	eachAtOnce(slices.Collect(maps.Keys(answers)), func(_ int, peer session.Address) {
		for of := range answers[peer].Holdings {
			if slices.Contains(history.Holders(members, of), s.addrs.URL) {
				s.copyAll(ctx, peer, of)
			}
		}
	})
}

// handOnHistory gives every record that this relay has to those that are to hold it once it has gone.
func (s *Server) handOnHistory(ctx context.Context, peers []session.Address) {
	answers, _ := s.askWhatIsHeld(ctx, peers)
	members := inRing(staying(answers))
	eachAtOnce(s.history.Relays(), func(_ int, of session.Address) { s.handOnRecord(ctx, of, slices.Clone(members)) })
}

// handOnRecord passes over each holder that does not take a relay's record, since it may have begun to leave too.
func (s *Server) handOnRecord(ctx context.Context, of session.Address, members []history.Member) {
	var given []session.Address
	for ctx.Err() == nil {
		due := slices.DeleteFunc(history.Holders(members, of), func(holder session.Address) bool { return slices.Contains(given, holder) })
		if len(due) == 0 {
			break
		}
		taken := make([]bool, len(due))
		eachAtOnce(due, func(i int, holder session.Address) { taken[i] = s.offerHistory(ctx, holder, of) })
		for i, holder := range due {
			if taken[i] {
				given = append(given, holder)
			} else {
				members = slices.DeleteFunc(members, func(m history.Member) bool { return m.Address == holder })
			}
		}
	}
	if len(given) == 0 && len(members) > 0 {
		s.log.Warn("no relay has taken a copy of the history in time", "of", of)
	}
}

func (s *Server) ownHistoryChanges(_ context.Context, parameters url.Values) (any, *problem) {
	b := s.history.Changes(
		history.Cursor{Run: unsigned(parameters, "run"), Serial: unsigned(parameters, "serial")},
		history.Selection{Relay: session.Address(parameters.Get("of")), Before: int64(unsigned(parameters, "before"))},
	)
	s.noteMove(b)
	return b, nil
}

// noteMove notes a Batch that is part of a large copy.
func (s *Server) noteMove(b history.Batch) {
	if b.More {
		s.historyMovedAt.Store(int64(time.Since(s.began)))
	}
}
