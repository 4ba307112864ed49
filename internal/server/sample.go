package server

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/server/webhook"
	"github.com/steadycast/steadycast/internal/transport"
)

// sample is the relay's state as of the last second. Operators and Prometheus
// read this, so that however often they ask, the relay is asked once a second.
type sample struct {
	began, at time.Time
	loops     []transport.Stats
	snapshot  relay.Snapshot
	viewers   overview.Viewers
	edges     []overview.Edge
	gateways  []overview.Gateway
	busy      float64 // of the busiest loop
	unfit     map[relay.Unfit]bool

	sightings webhook.Sightings
}

func (s *Server) takeSample() {
	last, next := s.sample.Load(), &sample{began: time.Now()}
	viewers := make([]relay.ViewerState, 0, last.snapshot.Viewers)
	parts := make([]relay.LoopPart, len(s.loops))
	for i, r := range s.loops { // one at a time, or all would wait for thousands of viewers to be looked at
		e := s.endpoint.Loops()[i]
		var own []relay.ViewerState
		if e.Visit(s.life, func(now units.Instant) { own = r.ViewersAt(now) }) != nil ||
			e.DoBeside(s.life, func(now units.Instant) { parts[i] = r.Part(now) }) != nil {
			return
		}
		viewers, next.loops = append(viewers, own...), append(next.loops, e.Stats())
	}
	slices.SortFunc(viewers, func(a, b relay.ViewerState) int { return cmp.Compare(a.Session, b.Session) })
	var err error
	if next.snapshot, err = askBeside(s.life, s, (*relay.Relay).Outline); err != nil {
		return
	}
	next.snapshot.AddParts(parts)
	next.at = time.Now()
	next.edges, next.gateways = s.edges.list(next.at), s.gateways.list(next.at)
	for i, before := range last.loops {
		worked := next.loops[i].Busy - before.Busy
		next.busy = max(next.busy, min(1, worked.Seconds()/next.at.Sub(last.at).Seconds()))
	}
	next.unfit = s.tellOfUnfit(last.unfit, next.snapshot.Unfit)
	s.tellOfHealth(last.snapshot, next.snapshot)
	next.viewers = last.viewers.Next(next.at, s.addrs.URL, viewers, s.sessions.names)
	next.sightings = last.sightings.Next(next.at, append(next.cameras(), next.outranked()...), s.sessions.forwarders())
	s.sample.Store(next)
	s.recordHistory(next.at, viewers)
}

// outranked returns an edge's cameras that are up, though it shows the cluster's.
func (sm *sample) outranked() (cameras []overview.Camera) {
	for name, publisher := range sm.snapshot.Outranked {
		c := overview.Camera{Name: name, Relay: sm.snapshot.Address}
		c.Publisher = publisher
		cameras = append(cameras, c)
	}
	return cameras
}

// awaitSample waits for the next sample if that is overdue, as when the relay has just woken from a pause.
func (s *Server) awaitSample(ctx context.Context) *problem {
	const overdue = 1500 * time.Millisecond
	asked := time.Now()
	age := func() time.Duration { return asked.Sub(s.sample.Load().began) }
	for age() > overdue && time.Since(asked) < peerPatience/2 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if age() > time.Second+loopPatience {
		return stuck
	}
	return nil
}

// sampled returns a query that is not answered from an old sample.
func (s *Server) sampled(q query) query {
	return func(ctx context.Context, parameters url.Values) (any, *problem) {
		if no := s.awaitSample(ctx); no != nil {
			return nil, no
		}
		return q(ctx, parameters)
	}
}

// tellOfUnfit logs the publishers that have become unfit since the last sample, and returns all that are.
func (s *Server) tellOfUnfit(told map[relay.Unfit]bool, unfit []relay.Unfit) map[relay.Unfit]bool {
	all := map[relay.Unfit]bool{}
	for _, u := range unfit {
		if all[u] = true; !told[u] {
			s.log.Warn("an encoder's video cannot be shown", "session", u.Session, "camera", u.Camera, "why", u.Why)
		}
	}
	return all
}

func (sm *sample) report(f overview.Filter) overview.Report {
	worst, load := sm.viewers.Worst(f), sm.snapshot.Load
	load.Viewers = sm.viewers.Len() // and not its seats, of which some wait for viewers that another relay still serves
	return overview.Report{
		Relay: overview.Relay{
			Load: load, Loops: len(sm.loops), Isolated: sm.snapshot.Isolated, LagMs: sm.snapshot.Lag.Seconds() * 1000, Busy: sm.busy,
			SkewMs: sm.snapshot.Skew.Seconds() * 1000,
		},
		Links: overview.BusiestLinks(sm.snapshot.Links), Edges: sm.edges, Gateways: sm.gateways,
		Sources: sm.snapshot.Sources, Uplinks: sm.viewers.Uplinks(), Worst: worst, Total: sm.viewers.Count(f), Moves: sm.viewers.Moves(f, worst, load.Draining),
	}
}
