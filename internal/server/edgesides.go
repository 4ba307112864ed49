package server

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that is cut off from its cluster takes an edge's reports, and can tell it nothing.
// So while an edge's relay asks one that does not hear all, it probes others as well, and goes over to any that hears more.

// clusterSide is the answer to an edge's report.
type clusterSide struct {
	Heard   int               `json:"heard"` // of the other relays
	Silent  int               `json:"silent"`
	Unheard session.Address   `json:"unheard,omitempty"` // one of the silent, by chance
	Spares  []session.Address `json:"spares,omitempty"`  // see edgespares.go
}

func (s *Server) ownSide() clusterSide {
	snapshot := s.sample.Load().snapshot
	silent := silentMembers(snapshot)
	side := clusterSide{Heard: len(snapshot.Peers), Silent: len(silent), Spares: sparesOf(snapshot, silent)}
	if len(silent) > 0 {
		side.Unheard = silent[rand.IntN(len(silent))]
	}
	return side
}

// sideSearch is locked while probes are under way.
type sideSearch struct {
	sync.Mutex
	tries int
}

// seek runs a search beside the reports, unless the last has yet to end.
func (u *upstream) seek(search func()) {
	if u.seeking.TryLock() {
		u.goroutines.Go(func() {
			defer u.seeking.Unlock()
			search()
		})
	}
}

// probe repeats a report to some relays at once, and returns the answers of those that take it.
func (u *upstream) probe(report url.Values, relays ...session.Address) map[session.Address]clusterSide {
	ctx, cancel := context.WithTimeout(u.life, upstreamPatience)
	defer cancel()
	report = maps.Clone(report)
	report.Set("probe", "true")
	var mu sync.Mutex
	var probing sync.WaitGroup
	sides := map[session.Address]clusterSide{}
	for _, relay := range relays {
		probing.Go(func() {
			var side clusterSide
			if u.dialer.Get(ctx, relay, edgeReportPath+"?"+report.Encode(), u.token.current().Text, &side) == nil {
				u.gates.answered(relay)
				mu.Lock()
				defer mu.Unlock()
				sides[relay] = side
			}
		})
	}
	probing.Wait()
	return sides
}

// seekLargerSide also takes the edge back to a relay of --upstream, once one hears as many as its substitute.
func (u *upstream) seekLargerSide(report url.Values, asked session.Address, present clusterSide) {
	substituted := !u.gates.names(asked)
	if present.Silent == 0 && !substituted {
		return
	}
	u.seek(func() {
		u.seeking.tries++
		named := u.gates.named[u.seeking.tries%len(u.gates.named)]
		unheard := wellFormed(present.Unheard)
		sides := u.probe(report, append(unheard, named)...)
		side, ok := sides[named]
		defer u.noteCutOff(named, ok)
		if ok && (side.Heard > present.Heard || substituted && side.Heard == present.Heard) {
			u.turnTo(named)
		} else if sides[present.Unheard].Heard > present.Heard {
			u.turnTo(present.Unheard)
		} else if ok && substituted { // the named one answers, but from the smaller side
			u.turnTo(asked)
		}
	})
}

func (u *upstream) turnTo(relay session.Address) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.gates.prefer(relay)
	relays := u.gates.toAsk()
	u.turn += len(relays) - u.turn%len(relays) + slices.Index(relays, relay)
}

// noteCutOff takes the outcome of a probe of one of --upstream.
func (u *upstream) noteCutOff(named session.Address, answered bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if answered {
		u.cutOff = named
	} else if u.cutOff == named {
		u.cutOff = ""
	}
}

// askCutOff puts a question that the larger side could not settle to the side that the edge has left, which may have cameras of its own.
func (u *upstream) askCutOff(ctx context.Context, path string, parameters url.Values, into any) (answered bool) {
	asked, _ := u.relayToAsk()
	u.mu.Lock()
	relay := u.cutOff
	u.mu.Unlock()
	if relay == "" || u.gates.names(asked) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, upstreamPatience)
	defer cancel()
	parameters.Set("edge", u.Name)
	return u.dialer.Get(ctx, relay, path+"?"+parameters.Encode(), u.token.current().Text, into) == nil
}
