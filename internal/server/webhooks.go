package server

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/server/webhook"
)

// The first relay by address that has a webhook judges the cameras of all, and sends. The others copy its ledger, and so can take its place.
// All of this rests on samples and HTTP, and asks nothing of a loop. See journal/webhooks.md.

const (
	// judgeAfter gives a relay that has just started the time to find the others, and so their ledgers.
	judgeAfter = 5 * time.Second
	// An event waits until the others have copied it, or they could not follow it up if its sender died. That is two of their turns, since one may be late.
	copiedAfter = 2500 * time.Millisecond
	// deputyAfter is when the second relay sends an event too, in case only the first cannot reach the receiver.
	deputyAfter = 30 * time.Second
)

// A relay's part in sending webhooks.
const (
	follower int32 = iota
	deputy
	judge
)

type webhooks struct {
	sender *webhook.Sender
	ledger *webhook.Ledger
	role   atomic.Int32

	delivered, failed, givenUp atomic.Int64

	judge   webhook.Judge
	mu      sync.Mutex
	cursors map[session.Address]webhook.Cursor
}

// testimony is what a relay tells another for the sake of webhooks. One that sends none still has Sightings.
type testimony struct {
	Sightings []webhook.Sighting `json:"sightings,omitempty"`
	Judges    bool               `json:"judges"`
	webhook.Batch
}

func (s *Server) openWebhooks() error {
	if s.config.Webhook == "" && s.config.WebhookSecret == "" {
		return nil
	}
	sender, err := webhook.NewSender(s.config.Webhook, s.config.WebhookSecret)
	if err != nil {
		return mistake("%w", err)
	}
	s.webhooks = &webhooks{sender: sender, ledger: webhook.NewLedger(rand.Uint64() | 1), cursors: map[session.Address]webhook.Cursor{}}
	s.goroutines.Go(s.runWebhooks)
	return nil
}

func (s *Server) runWebhooks() {
	w, began, failing := s.webhooks, time.Now(), false
	if s.config.StateDir != "" {
		file, err := webhook.OpenFile(filepath.Join(s.config.StateDir, "webhooks"), w.ledger)
		if err != nil {
			s.log.Warn("carrying on without the saved webhook events", "error", err)
		}
		s.goroutines.Go(func() { s.keepSaving(time.Second, "the list of webhook events", file.Save) })
	}
	s.goroutines.Go(func() {
		w.sender.Run(s.life, w.ledger, w.isOurs, func(err error) {
			if err == nil {
				w.delivered.Add(1)
			} else if w.failed.Add(1); !failing && s.life.Err() == nil {
				s.log.Warn("a webhook was not delivered, and will be retried", "error", err)
			}
			failing = err != nil
		})
	})
	s.every(time.Second, func() {
		if !s.followJudge() && time.Since(began) >= judgeAfter {
			round := s.askForSightings()
			w.ledger.Merge(w.judge.Consider(time.Now(), round, w.ledger.Last())...)
			w.role.Store(judge) // only now, since the others may know that an event has been delivered
		}
		if n := w.ledger.Prune(time.Now()); n > 0 && w.role.Load() == judge {
			w.givenUp.Add(int64(n))
			s.log.Error("giving up webhooks that could not be delivered", "events", n)
		}
	})
}

func (w *webhooks) isOurs(waited time.Duration) bool {
	role := w.role.Load()
	return role == judge && waited >= copiedAfter || role == deputy && waited >= deputyAfter
}

// followJudge copies the ledger of an earlier relay that judges, and reports whether there is one.
func (s *Server) followJudge() bool {
	earlier := s.sample.Load().snapshot.Peers
	for len(earlier) > 0 && earlier[len(earlier)-1].Address > s.addrs.URL {
		earlier = earlier[:len(earlier)-1]
	}
	for i, peer := range earlier {
		// One that has a ledger will judge at its next turn, but this relay does not stop before it has begun.
		if t, ok := s.hear(peer.Address, false); ok && (t.Judges || t.Next.Run != 0 && s.webhooks.role.Load() != judge) {
			if s.webhooks.role.Store(follower); i == len(earlier)-1 {
				s.webhooks.role.Store(deputy)
			}
			return true
		}
	}
	return false
}

// hear merges a peer's ledger into this relay's, and returns what else it said.
func (s *Server) hear(peer session.Address, sightings bool) (t testimony, answered bool) {
	w := s.webhooks
	for t.More = true; t.More; {
		w.mu.Lock()
		cursor := w.cursors[peer]
		w.mu.Unlock()
		t = testimony{}
		if s.askPeerWithin(s.life, 2*peerPatience, peer, "/peer/sightings", url.Values{
			"sightings": {strconv.FormatBool(sightings)}, "run": {strconv.FormatUint(cursor.Run, 10)}, "serial": {strconv.FormatUint(cursor.Serial, 10)},
		}, &t) != nil {
			return t, false
		}
		w.ledger.Merge(t.Events...)
		w.mu.Lock()
		w.cursors[peer] = t.Next
		w.mu.Unlock()
	}
	return t, true
}

// askForSightings asks every member. As for a 404, one that said goodbye and refuses connections is accounted for.
func (s *Server) askForSightings() webhook.Round {
	round, snapshot := webhook.Round{Began: time.Now()}, s.sample.Load().snapshot
	var mu sync.Mutex
	var silent []session.Address
	eachAtOnce(s.knownAddresses(), func(_ int, peer session.Address) {
		t, answered := s.hear(peer, true)
		mu.Lock()
		defer mu.Unlock()
		if round.Sightings = append(round.Sightings, t.Sightings...); !answered && !slices.Contains(snapshot.Down, peer) {
			silent = append(silent, peer)
		}
	})
	own, fresh := s.sightings()
	if round.Sightings = append(round.Sightings, own...); !fresh {
		silent = append(silent, s.addrs.URL)
	}
	switch {
	case len(silent) == 1:
		round.Doubt = fmt.Sprintf("%s does not answer", silent[0])
	case len(silent) > 1:
		round.Doubt = fmt.Sprintf("%d relays do not answer", len(silent))
	case !snapshot.KnowsAll:
		round.Doubt = fmt.Sprintf("%s may not know all the others", s.addrs.URL)
	}
	return round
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

// forwarders returns the edges that publish here, by camera.
func (ss *sessions) forwarders() map[string]string {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	edges := map[string]string{}
	for _, r := range ss.byID {
		if r.request.Edge != "" && r.request.Role == session.Publish {
			edges[r.request.Camera] = r.request.Edge
		}
	}
	return edges
}

func (s *Server) ownTestimony(_ context.Context, parameters url.Values) (any, *problem) {
	var t testimony
	if own, fresh := s.sightings(); !fresh {
		return nil, stuck
	} else if parameters.Get("sightings") == "true" {
		t.Sightings = own
	}
	if w := s.webhooks; w != nil {
		t.Judges, t.Batch = w.role.Load() == judge, w.ledger.Changes(webhook.Cursor{Run: unsigned(parameters, "run"), Serial: unsigned(parameters, "serial")})
	}
	return t, nil
}

func (m metrics) webhooks(w *webhooks) {
	if w != nil {
		m.counters("webhooks_total", "Attempts to deliver a webhook, by outcome, and events that were given up.", "fate", map[string]float64{
			"delivered": float64(w.delivered.Load()), "failed": float64(w.failed.Load()), "given_up": float64(w.givenUp.Load()),
		})
	}
}
