package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/history"
)

// The history of viewings is made of the samples that are taken anyway, so it asks nothing of a loop. See journal/a-history-of-viewings.md.

const (
	usualHistoryMB, mostHistoryMB = 64, 1024
	// copyEvery is what the cluster loses of a relay's history when that dies, and saveEvery what a lone relay does.
	copyEvery, saveEvery = 2 * time.Second, 15 * time.Second
)

// openHistory must precede the first sample.
func (s *Server) openHistory() {
	s.history = history.NewStore(s.addrs.URL, rand.Uint64()|1, int64(cmp.Or(s.config.HistoryMB, usualHistoryMB))<<20)
	s.searching = make(chan struct{}, 1)
	if s.config.clustered() {
		s.goroutines.Go(s.keepCopies)
	}
	if s.config.StateDir != "" {
		s.goroutines.Go(s.keepHistoryFile)
	}
}

// every calls f at an interval, until the relay stops.
func (s *Server) every(interval time.Duration, f func()) {
	for tick := time.Tick(interval); ; {
		select {
		case <-tick:
			f()
		case <-s.life.Done():
			return
		}
	}
}

// keepSaving calls save at an interval, and once more as the relay stops. It logs the first of each run of failures.
func (s *Server) keepSaving(interval time.Duration, what string, save func() error) {
	failing := false
	try := func() {
		err := save()
		if err != nil && !failing {
			s.log.Error("cannot save "+what+"; a restart would lose it", "error", err)
		}
		failing = err != nil
	}
	s.every(interval, try)
	try()
}

func (s *Server) keepHistoryFile() {
	file, err := history.OpenFile(time.Now(), filepath.Join(s.config.StateDir, "history"), s.history)
	if err != nil {
		s.log.Warn("carrying on without the rest of the saved history", "error", err)
	}
	s.keepSaving(saveEvery, "the history of viewings", func() error { return file.Save(time.Now()) })
}

var (
	viewingID        = regexp.MustCompile(`^[A-Za-z0-9][\w-]{0,63}$`)
	viewingAttribute = regexp.MustCompile(`\na=x-steadycast-viewing:(\S+)`)
)

// viewingOf returns a client's name for all its sessions, or "". A page has it in its offer, since a new URL would cost it a CORS preflight.
func viewingOf(query url.Values, offer string) string {
	id := query.Get("viewing")
	if found := viewingAttribute.FindStringSubmatch(offer); found != nil {
		id = found[1]
	}
	return string(viewingID.Find([]byte(id))) // a copy, which keeps no offer alive
}

func (s *Server) recordHistory(at time.Time, viewers []relay.ViewerState) {
	samples := make([]history.Sample, 0, len(viewers))
	for _, v := range viewers {
		if viewer, open := s.sessions.viewer(v); open {
			samples = append(samples, history.Sample{Viewer: viewer, Status: v.Status, Delayed: v.Delayed, Broken: v.Broken})
		}
	}
	s.history.Record(at, samples)
}

func (ss *sessions) viewer(v relay.ViewerState) (_ history.Viewer, open bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	r := ss.byID[v.Session]
	if r == nil {
		return history.Viewer{}, false
	}
	return history.Viewer{Session: v.Session, Viewing: r.viewing, Name: r.pass.Subject, Token: r.pass.ID, Camera: v.Camera, Address: v.Remote.Addr()}, true
}

// subscription is what this relay copies from a peer.
type subscription struct {
	peer session.Address
	history.Selection
}

// subscriptions returns the history of those whose keeper this relay is, and from its own keepers, what it recorded before it last started.
func (s *Server) subscriptions(started time.Time) (all []subscription) {
	members := []history.Member{{Address: s.addrs.URL, Zone: s.config.Zone}}
	for _, peer := range s.sample.Load().snapshot.Peers {
		members = append(members, history.Member{Address: peer.Address, Zone: string(peer.Zone)})
	}
	slices.SortFunc(members, func(a, b history.Member) int { return cmp.Compare(a.Address, b.Address) })
	for i, m := range members {
		for _, keeper := range history.Keepers(members, i) {
			switch s.addrs.URL {
			case keeper:
				all = append(all, subscription{m.Address, history.Selection{Relay: m.Address}})
			case m.Address:
				all = append(all, subscription{keeper, history.Selection{Relay: m.Address, Before: started.UnixMilli()}})
			}
		}
	}
	return all
}

func (s *Server) keepCopies() {
	started, running := time.Now(), map[subscription]context.CancelFunc{}
	var copying sync.WaitGroup
	defer copying.Wait()
	s.every(time.Second, func() {
		wanted := s.subscriptions(started)
		for sub, stop := range running {
			if !slices.Contains(wanted, sub) {
				stop()
				delete(running, sub)
			}
		}
		for _, sub := range wanted {
			if running[sub] == nil {
				ctx, stop := context.WithCancel(s.life)
				running[sub] = stop
				copying.Go(func() { s.copyHistory(ctx, sub) })
			}
		}
	})
}

func (s *Server) copyHistory(ctx context.Context, sub subscription) {
	for cursor := (history.Cursor{}); ; {
		var b history.Batch
		pause := copyEvery
		if s.fetchFromPeer(ctx, sub.peer, "/peer/history/changes", url.Values{
			"of": {string(sub.Relay)}, "before": {strconv.FormatInt(sub.Before, 10)},
			"run": {strconv.FormatUint(cursor.Run, 10)}, "serial": {strconv.FormatUint(cursor.Serial, 10)},
		}, &b) == nil {
			s.history.Apply(time.Now(), b)
			if cursor = b.Next; b.More {
				pause = copyEvery / 10 // catching up comes just after a relay has failed, when cores are short
			}
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// fetchFromPeer is askPeer for an answer that may have megabytes.
func (s *Server) fetchFromPeer(ctx context.Context, peer session.Address, path string, parameters url.Values, into any) *session.Refusal {
	return s.askPeerWithin(ctx, requestLimit, peer, path, parameters, into)
}

func (s *Server) ownHistoryChanges(_ context.Context, parameters url.Values) (any, *problem) {
	return s.history.Changes(
		history.Cursor{Run: unsigned(parameters, "run"), Serial: unsigned(parameters, "serial")},
		history.Selection{Relay: session.Address(parameters.Get("of")), Before: int64(unsigned(parameters, "before"))},
	), nil
}

// unsigned returns a number that a peer has given, or zero.
func unsigned(parameters url.Values, key string) uint64 {
	n, _ := strconv.ParseUint(parameters.Get(key), 10, 64)
	return n
}
