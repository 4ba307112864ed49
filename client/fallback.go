package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Fallback is the cluster, for a Viewer whose Relays are an edge's. The Viewer watches from there while no relay of the
// edge answers, and returns with the edge's first frame. The cluster cannot show the edge's own cameras meanwhile.
//
// An edge is not trusted, so it is never sent this Token, and has no say in where that goes.
type Fallback struct {
	Relays []string // URLs; with none, the Viewer does not fall back
	Token  string
}

const (
	// fallBackAfter outlasts a failover between the relays of an edge, and leaves two of three seconds for joining the cluster.
	fallBackAfter  = time.Second
	checkEdgeEvery = 50 * time.Millisecond
)

func (f Fallback) check(edge []string, edgeToken string) error {
	cluster, err := whip.ParseAddresses(f.Relays)
	if err != nil {
		return err
	}
	if no := checkToken(f.Token); no != nil {
		return errorOf(no)
	}
	onSite, _ := whip.ParseAddresses(edge) // open reports what is wrong with those
	switch {
	case f.Token == "":
		return nil
	case len(cluster) == 0:
		return errors.New("it has a token but no relay; give the URL of one of the cluster's")
	case f.Token == edgeToken:
		return errors.New("the edge would see the cluster's token; give the edge one that was made with --at")
	case slices.ContainsFunc(cluster, func(relay session.Address) bool { return slices.Contains(onSite, relay) }):
		return errors.New("it names a relay of the edge, which would see the cluster's token; give only the cluster's relays")
	}
	return nil
}

// fallback runs a second Viewer, on the cluster, while the first has no answer from its edge. The two share
// no connection, token or address, so nothing that the edge says can lead the cluster's token astray.
type fallback struct {
	screen screen

	mu      sync.Mutex
	config  WatchConfig            // for the cluster
	cluster atomic.Pointer[Viewer] // nil while the edge serves; replaced under mu
	joins   uint64
	earlier ViewerStats // the counts of the cluster's Viewers that have been closed
}

func newFallback(c WatchConfig) *fallback {
	c.Relays, c.Token, c.Fallback = slices.Clone(c.Fallback.Relays), c.Fallback.Token, Fallback{}
	return &fallback{config: c}
}

// follow joins and leaves the cluster, until the edge's Viewer stops.
func (f *fallback) follow(edge *Viewer) {
	ticker, answeredAt := time.NewTicker(checkEdgeEvery), time.Now()
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-edge.life.Done():
			f.mu.Lock()
			defer f.mu.Unlock()
			f.leave()
			return
		}
		returned := f.screen.edgeHasReturned()
		if edge.answers() || returned {
			answeredAt = time.Now()
		}
		f.mu.Lock()
		if returned {
			f.leave()
		} else if f.cluster.Load() == nil && time.Since(answeredAt) >= fallBackAfter {
			f.join()
		}
		f.mu.Unlock()
	}
}

// answers reports whether the Viewer's relay or its standby is answering.
func (v *Viewer) answers() (yes bool) {
	v.do(func(units.Instant) {
		s := v.machine.Stats()
		yes = s.Answering || s.StandbyAnswering
	})
	return yes
}

// join starts the cluster's Viewer. If the system has no socket for that, the next check tries again.
func (f *fallback) join() {
	f.joins++
	c, sessions := f.config, f.joins<<32
	show := c.OnFrame
	c.OnFrame = func(frame Frame) {
		frame.Session += sessions // each Viewer counts its own from 1
		show(frame)
	}
	f.screen.inviteCluster()
	if cluster, err := watch(c, &claim{&f.screen, true}); err == nil {
		f.cluster.Store(cluster)
	}
}

func (f *fallback) leave() {
	if cluster := f.cluster.Swap(nil); cluster != nil {
		cluster.Close()
		f.earlier.count(statsOf(cluster.machine.Stats())) // its loop has ended
	}
}

// hop takes both Viewers to another camera.
func (f *fallback) hop(camera string, hopAtEdge func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.config.Camera = camera
	if cluster := f.cluster.Load(); cluster != nil && cluster.Hop(camera) != nil {
		f.leave() // it was refused, and may be allowed this camera
	}
	return hopAtEdge()
}

func (f *fallback) requestKeyframe() {
	if cluster := f.cluster.Load(); cluster != nil {
		cluster.RequestKeyframe()
	}
}

// RenewFallback is [Viewer.Renew] for the token of the [Fallback]. While the edge serves, only the token's form is checked.
func (v *Viewer) RenewFallback(ctx context.Context, token string) error {
	f := v.fallback
	if f == nil {
		return errors.New("the Viewer has no Fallback")
	}
	if err := (Fallback{f.config.Relays, token}).check(nil, v.dialer.token()); err != nil {
		return err
	}
	if cluster := f.cluster.Load(); cluster != nil && cluster.Err() == nil {
		if err := cluster.Renew(ctx, token); err != nil && cluster.Err() == nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.config.Token = token
	if cluster := f.cluster.Load(); cluster != nil && (cluster.Err() != nil || cluster.dialer.token() != token) {
		f.leave() // the next check joins with the new token
	}
	return nil
}

// describe returns how watching is going, given how the edge's Viewer fares.
func (f *fallback) describe(edge ViewerStats) ViewerStats {
	f.mu.Lock()
	defer f.mu.Unlock()
	edge.count(f.earlier)
	cluster := f.cluster.Load()
	if cluster == nil {
		return edge
	}
	s := cluster.Stats()
	if err := cluster.Err(); err != nil {
		<-cluster.done
		s.count(statsOf(cluster.machine.Stats()))
		s.Why = err.Error()
	}
	s.count(edge)
	s.FellBack, s.Why = true, "the edge has failed, so its own cameras cannot be seen; in the cluster: "+s.Why
	return s
}

// count adds the counts of another Viewer.
func (s *ViewerStats) count(other ViewerStats) {
	s.Frames, s.Bytes, s.Failovers = s.Frames+other.Frames, s.Bytes+other.Bytes, s.Failovers+other.Failovers
}
