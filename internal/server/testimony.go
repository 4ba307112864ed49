package server

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/server/webhook"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	testimonyPath, takeEventsPath = "/peer/sightings", "/peer/sightings/take"
	// A judge that cannot ask a relay has so many others ask it.
	goBetweens = 2
)

// testimony is what a relay tells another for the sake of webhooks. One that sends none still has Sightings.
type testimony struct {
	Sightings []webhook.Sighting `json:"sightings,omitempty"`
	Judges    bool               `json:"judges"`
	// Unheard are the relays that were missing from its last Round, or from that of the relay which it follows.
	Unheard []session.Address `json:"unheard,omitempty"`
	Absent  []webhook.Absence `json:"absent,omitempty"`
	EndedMs int64             `json:"ended_ms,omitempty"` // as its ledger gives it
	ClockMs int64             `json:"clock_ms,omitempty"` // its wall clock
	webhook.Batch
}

// hear merges a peer's ledger into this relay's, and returns what else it said. It asks through another relay, or through that peer itself.
func (s *Server) hear(ctx context.Context, peer, through session.Address, sightings bool) (t testimony, answered bool) {
	w := s.webhooks
	for t.More = true; t.More; {
		w.mu.Lock()
		cursor := w.cursors[peer]
		w.mu.Unlock()
		parameters := url.Values{"sightings": {strconv.FormatBool(sightings)}, "run": {strconv.FormatUint(cursor.Run, 10)}, "serial": {strconv.FormatUint(cursor.Serial, 10)}}
		if through != peer {
			parameters.Set("of", string(peer))
		}
		t = testimony{}
		if s.askPeerWithin(ctx, 2*peerPatience, through, testimonyPath, parameters, &t) != nil {
			return t, false
		}
		w.ledger.Merge(t.Events...)
		if w.role.Load() != judge && w.attendance.Take(time.Now(), webhook.Word{From: peer, Run: t.Next.Run, Judges: t.Judges, Absent: t.Absent}) {
			s.doubtEvents()
		}
		w.mu.Lock()
		w.cursors[peer] = t.Next
		w.mu.Unlock()
	}
	return t, true
}

// ways returns through whom to ask a peer in this Round. Were a judge blind to a relay that the others hear,
// that relay would judge too, and each of the two would keep undoing the other's events.
func (w *webhooks) ways(peer session.Address) []session.Address {
	ways := []session.Address{peer}
	if slices.Contains(w.unanswering, peer) {
		for i := range min(goBetweens, len(w.answering)) {
			ways = append(ways, w.answering[i*(len(w.answering)-1)]) // the first and the last, which are least likely to share a cut
		}
	}
	return ways
}

// askForSightings asks every member. As for a 404, one that said goodbye and refuses connections is accounted for.
// ledgerLost is as in webhook.Attendance.
func (s *Server) askForSightings() (_ webhook.Round, ledgerLost bool) {
	w, round, snapshot := s.webhooks, webhook.Round{Began: s.wallClock()}, s.sample.Load().snapshot
	var mu sync.Mutex
	var answering []session.Address
	peers, heard, ended := s.knownAddresses(), webhook.Runs{s.addrs.URL: w.ledger.Run()}, map[session.Address]time.Time{}
	noteEnd := func(relay session.Address, agoMs int64) {
		if agoMs != 0 {
			ended[relay] = time.Now().Add(-time.Duration(agoMs) * time.Millisecond)
		}
	}
	noteEnd(s.addrs.URL, w.ledger.EndedMs(time.Now()))
	var looking sync.WaitGroup
	absent := w.runs(w.unanswering)
	looking.Go(func() { s.dropRefusing(absent) })
	eachAtOnce(peers, func(_ int, peer session.Address) {
		eachAtOnce(w.ways(peer), func(_ int, through session.Address) {
			t, answered := s.hear(s.life, peer, through, true)
			mu.Lock()
			defer mu.Unlock()
			if answered && through == peer {
				answering = append(answering, peer)
			}
			if _, already := heard[peer]; answered && !already {
				round.Sightings, heard[peer] = append(round.Sightings, t.Sightings...), t.Next.Run
				if noteEnd(peer, t.EndedMs); t.ClockMs != 0 {
					round.Clocks = append(round.Clocks, webhook.Reading{UnixMs: t.ClockMs, Heard: s.wallClock()})
				}
			}
		})
	})
	looking.Wait()
	slices.Sort(answering)
	w.answering, w.unanswering = answering, slices.DeleteFunc(peers, func(peer session.Address) bool {
		return slices.Contains(answering, peer) || slices.Contains(snapshot.Down, peer)
	})
	silent := slices.DeleteFunc(slices.Clone(w.unanswering), func(peer session.Address) bool { _, ok := heard[peer]; return ok })
	maps.DeleteFunc(absent, func(peer session.Address, _ uint64) bool { return !slices.Contains(silent, peer) })
	ledgerLost = w.attendance.Next(time.Now(), webhook.Roll{Answered: heard, Absent: w.runs(silent), Silent: absent, Ended: ended})
	w.setUnheard(slices.Clone(silent))
	own, fresh := s.sightings()
	if round.Sightings = append(round.Sightings, own...); !fresh {
		silent = append(silent, s.addrs.URL)
	}
	switch {
	case len(silent) == 1:
		round.Doubt = fmt.Sprintf("%s does not answer", silent[0])
	case len(silent) > 1:
		round.Doubt = fmt.Sprintf("%d relays do not answer", len(silent))
	case !snapshot.KnowsAll || s.door.behind.Load(): // what its disk says of who has left may be old
		round.Doubt = fmt.Sprintf("%s may not know all the others", s.addrs.URL)
	}
	return round, ledgerLost
}

// runs returns those of some peers' ledgers, as they were last heard.
func (w *webhooks) runs(peers []session.Address) webhook.Runs {
	w.mu.Lock()
	defer w.mu.Unlock()
	runs := webhook.Runs{}
	for _, peer := range peers {
		runs[peer] = w.cursors[peer].Run
	}
	return runs
}

// dropRefusing deletes the peers at whose addresses nothing listens.
func (s *Server) dropRefusing(peers webhook.Runs) {
	ctx, cancel := context.WithTimeout(s.life, peerPatience)
	defer cancel()
	var mu sync.Mutex
	eachAtOnce(slices.Collect(maps.Keys(peers)), func(_ int, peer session.Address) {
		if s.peers.Identify(ctx, peer) == whip.Nobody {
			mu.Lock()
			defer mu.Unlock()
			delete(peers, peer)
		}
	})
}

// sightings returns this relay's, unless its loops have stopped giving samples.
func (s *Server) sightings() (_ []webhook.Sighting, fresh bool) {
	latest := s.sample.Load()
	if time.Since(latest.at) > time.Second+loopPatience {
		return nil, false
	}
	return slices.Collect(maps.Values(latest.sightings)), true
}

func (sm *sample) cameras() []overview.Camera {
	return overview.Merge([]overview.Report{{Relay: overview.Relay{Load: sm.snapshot.Load}, Sources: sm.snapshot.Sources}}, 0).Cameras
}

// forwarders returns the edge that publishes each camera here, or "" if only the camera itself does.
func (ss *sessions) forwarders() map[string]string {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	edges := map[string]string{}
	for _, r := range ss.byID {
		if r.request.Role == session.Publish {
			edges[r.request.Camera] = max(edges[r.request.Camera], r.request.Edge)
		}
	}
	return edges
}

func (s *Server) ownTestimony(ctx context.Context, parameters url.Values) (any, *problem) {
	var t testimony
	if of := session.Address(parameters.Get("of")); of != "" {
		if parameters.Del("of"); !lists(s.knownPeers(), of) || s.askPeer(ctx, of, testimonyPath, parameters, &t) != nil {
			return nil, refuse(http.StatusServiceUnavailable, "that relay does not answer this one either")
		}
		return t, nil
	}
	if own, fresh := s.sightings(); !fresh {
		return nil, stuck
	} else if parameters.Get("sightings") == "true" {
		t.Sightings = own
	}
	t.ClockMs = s.wallClock().UnixMilli()
	if w := s.webhooks; w != nil {
		t.Judges, t.Batch = w.role.Load() == judge, w.ledger.Changes(webhook.Cursor{Run: unsigned(parameters, "run"), Serial: unsigned(parameters, "serial")})
		t.Absent, t.EndedMs = w.attendance.Tell(time.Now()), w.ledger.EndedMs(time.Now())
		w.mu.Lock()
		defer w.mu.Unlock()
		t.Unheard = w.unheard
	}
	return t, nil
}

func (s *Server) takeBackEvents(ctx context.Context, peers []session.Address) {
	eachAtOnce(peers, func(_ int, peer session.Address) { s.takeEvents(ctx, peer, nil) })
}

func (s *Server) takeEvents(ctx context.Context, from session.Address, _ url.Values) (taken bool) {
	if s.webhooks != nil {
		_, taken = s.hear(ctx, from, from, false)
	}
	return taken
}

// handOnEvents asks every peer to copy the ledger, and returns once two have, or all that will.
func (s *Server) handOnEvents(ctx context.Context, peers []session.Address) {
	if s.webhooks == nil {
		return
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var copies atomic.Int32
	eachAtOnce(peers, func(_ int, peer session.Address) {
		if s.askToTake(ctx, peer, takeEventsPath, url.Values{}) && copies.Add(1) == 2 {
			enough()
		}
	})
	if waiting := len(s.webhooks.ledger.Pending()); waiting > 0 && copies.Load() == 0 {
		s.log.Warn("no other relay has taken the webhooks that are waiting; they are sent if this one starts again with its state", "cameras", waiting)
	}
}
