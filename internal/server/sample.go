package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/transport"
)

// sample is the relay's state as of the last second. Operators and Prometheus
// read this, so that however often they ask, each loop is asked once a second.
type sample struct {
	at         time.Time
	loops      []loopSample
	snapshot   relay.Snapshot // of all the loops, but for their Counts
	viewers    overview.Viewers
	busy       float64 // of the busiest loop
	dissenters map[session.Address]dissenter
	unfit      map[relay.Unfit]bool
}

type loopSample struct {
	relay.Snapshot
	transport transport.Stats
}

func (s *Server) takeSample() {
	last, next := s.sample.Load(), &sample{}
	var viewers []relay.ViewerState
	loops, err := ask(s.life, s, func(r *relay.Relay, now units.Instant) loopSample {
		viewers = append(viewers, r.ViewersAt(now)...)
		return loopSample{Snapshot: r.Snapshot(now)}
	})
	if err != nil {
		return
	}
	next.at, next.loops = time.Now(), loops
	for i, l := range s.loops {
		loops[i].transport = l.endpoint.Stats()
	}
	for i, before := range last.loops {
		worked := loops[i].transport.Busy - before.transport.Busy
		next.busy = max(next.busy, min(1, worked.Seconds()/next.at.Sub(last.at).Seconds()))
	}
	next.snapshot = whole(loops)
	next.unfit = s.tellOfUnfit(last.unfit, loops)
	next.snapshot.Capacity = cmp.Or(s.config.Capacity, relay.DefaultCapacity)
	next.viewers = last.viewers.Next(next.at, s.addrs.URL, viewers, s.sessions.name)
	next.dissenters = s.discord.lately(next.at)
	s.sample.Store(next)
}

// tellOfUnfit logs the publishers that have become unfit since the last sample, and returns all that are.
func (s *Server) tellOfUnfit(told map[relay.Unfit]bool, loops []loopSample) map[relay.Unfit]bool {
	all := map[relay.Unfit]bool{}
	for _, l := range loops {
		for _, u := range l.Unfit {
			if all[u] = true; !told[u] {
				s.log.Warn("an encoder's video cannot be shown", "session", u.Session, "camera", u.Camera, "why", u.Why)
			}
		}
	}
	return all
}

// whole makes one relay of its loops. It has the troubles of any of them.
func whole(loops []loopSample) relay.Snapshot {
	w, peers := relay.Snapshot{Skew: loops[0].Skew, Standings: loops[0].Standings, Down: loops[0].Down}, map[session.Address]relay.Load{}
	for _, l := range loops {
		w.Load, w.Isolated, w.Lag = addLoad(w.Load, l.Load), w.Isolated || l.Isolated, max(w.Lag, l.Lag)
		w.Sources, w.Unheard = append(w.Sources, l.Sources...), append(w.Unheard, l.Unheard...)
		for _, peer := range l.Peers {
			peers[peer.Address] = addLoad(peers[peer.Address], peer)
		}
	}
	w.Peers, w.Sources = slices.Collect(maps.Values(peers)), unspilt(w.Sources)
	return w
}

// unspilt makes one camera of each that is on several loops.
func unspilt(parts []relay.CameraState) (cameras []relay.CameraState) {
	// A camera's own loop is the one that is pulled from.
	slices.SortFunc(parts, func(a, b relay.CameraState) int { return cmp.Or(cmp.Compare(a.Name, b.Name), b.Pulls-a.Pulls) })
	for _, part := range parts {
		if len(cameras) == 0 || cameras[len(cameras)-1].Name != part.Name {
			cameras = append(cameras, part)
			continue
		}
		c := &cameras[len(cameras)-1]
		for layer, n := range part.Viewers {
			c.Viewers[layer] += n
		}
		c.Pulls = max(c.Pulls-1, 0)
	}
	return cameras
}

// addLoad adds one more loop of a relay to those before. The first one's
// Capacity was what the others' viewers left it.
func addLoad(sum, l relay.Load) relay.Load {
	if sum.Address == "" {
		return l
	}
	return relay.Load{
		Address: l.Address, Ready: sum.Ready && l.Ready, Draining: sum.Draining || l.Draining, CutOff: sum.CutOff || l.CutOff,
		Capacity: sum.Capacity + l.Viewers, Room: min(sum.Room, l.Room), Zone: l.Zone, Weight: l.Weight,
		Viewers: sum.Viewers + l.Viewers, Standbys: sum.Standbys + l.Standbys, Cameras: sum.Cameras + l.Cameras,
	}
}

func (sm *sample) report(f overview.Filter) overview.Report {
	return overview.Report{
		Relay: overview.Relay{
			Load: sm.snapshot.Load, Loops: len(sm.loops), Isolated: sm.snapshot.Isolated, LagMs: sm.snapshot.Lag.Seconds() * 1000, Busy: sm.busy,
			SkewMs: sm.snapshot.Skew.Seconds() * 1000,
		},
		Sources: sm.snapshot.Sources, Uplinks: sm.viewers.Uplinks(), Worst: sm.viewers.Worst(f), Total: sm.viewers.Count(f),
	}
}
