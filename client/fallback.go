package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Fallback is the cluster, for a Viewer whose Relays are an edge's. The Viewer watches from there while no relay of the
// edge answers, and returns between two frames once the edge has the camera. The cluster cannot show the edge's own cameras meanwhile.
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
	// The cluster's Viewer may hold frames that are not due yet. It is closed at the edge's first, or lingerFor after its last was due.
	lingerFor = time.Second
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
// One of them stands aside whenever the other may be sent video.
type fallback struct {
	screen  screen
	edge    *Viewer
	stopped chan struct{} // closed when the cluster's Viewer has stood aside; only follow's goroutine uses it

	mu       sync.Mutex
	config   WatchConfig            // for the cluster
	cluster  atomic.Pointer[Viewer] // nil while the edge serves; replaced under mu
	turn     turn
	lingerTo time.Time
	joins    uint64
	earlier  ViewerStats // the counts of the cluster's Viewers that have been closed
}

// turn says whose relays may send video.
type turn uint8

const (
	edgesTurn turn = iota
	clustersTurn
	returning // the cluster's relay has been asked to stop
)

func newFallback(edge *Viewer, c WatchConfig) *fallback {
	c.Relays, c.Token, c.Fallback = slices.Clone(c.Fallback.Relays), c.Fallback.Token, Fallback{}
	return &fallback{edge: edge, config: c}
}

// follow joins and leaves the cluster, until the edge's Viewer stops.
func (f *fallback) follow() {
	ticker, answeredAt := time.NewTicker(checkEdgeEvery), time.Now()
	defer ticker.Stop()
	for f.edge.Err() == nil {
		select {
		case <-ticker.C:
		case <-f.stopped:
			f.mu.Lock()
			f.handBack()
			f.mu.Unlock()
		case <-f.edge.life.Done():
		}
		answers := f.edge.answers()
		if answers {
			answeredAt = time.Now()
		}
		f.mu.Lock()
		f.review(answers, time.Since(answeredAt))
		f.mu.Unlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leave()
}

// review takes the next step, given whether the edge answers and for how long it has not.
func (f *fallback) review(answers bool, silent time.Duration) {
	switch cluster := f.cluster.Load(); {
	case cluster == nil:
		if silent >= fallBackAfter && f.edge.Err() == nil {
			f.join()
		}
	case f.turn == edgesTurn:
		if f.screen.edgeHasReturned() || silent >= fallBackAfter || time.Now().After(f.lingerTo) {
			f.leave()
		}
	case f.turn == returning:
		if cluster.Err() != nil {
			f.leave()
		}
	case answers:
		f.prepareReturn(cluster)
	}
}

// prepareReturn has the edge fetch the layer that is being watched. Once it has the camera, the cluster is asked to stop before a keyframe.
func (f *fallback) prepareReturn(cluster *Viewer) {
	layer, ready := media.Layer(cluster.Stats().Layer), false
	f.edge.do(func(now units.Instant) { ready = f.edge.machine.Prepare(now, layer) })
	if !ready {
		return
	}
	stopped := make(chan struct{})
	f.turn, f.stopped = returning, stopped
	cluster.do(func(now units.Instant) { cluster.machine.StandAsideAtKeyframe(now, func() { close(stopped) }) })
}

// handBack gives the edge its turn, if the cluster's Viewer is still there to have stood aside.
func (f *fallback) handBack() {
	var baton viewer.Baton
	cluster := f.cluster.Load()
	f.stopped = nil
	if f.turn == returning && cluster.do(func(now units.Instant) { baton = cluster.machine.Baton(now) }) == nil {
		f.passToEdge(baton)
	}
}

func (f *fallback) passToEdge(baton viewer.Baton) {
	f.screen.setEdgeAside(false)
	f.turn, f.lingerTo = edgesTurn, time.Now().Add(f.config.Delay+lingerFor)
	f.edge.do(func(now units.Instant) { f.edge.machine.TakeOver(now, baton) })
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
	var baton viewer.Baton // what the edge says of the link is of no use to the cluster
	f.edge.do(func(now units.Instant) {
		f.edge.machine.StandAside(now)
		baton.Wait = f.edge.machine.Baton(now).Wait
	})
	f.screen.setEdgeAside(true)
	f.screen.inviteCluster()
	cluster, err := watch(c, &claim{&f.screen, true}, baton)
	if err != nil {
		f.passToEdge(viewer.Baton{})
		return
	}
	f.cluster.Store(cluster)
	f.turn = clustersTurn
}

func (f *fallback) leave() {
	if cluster := f.cluster.Swap(nil); cluster != nil {
		cluster.Close()
		f.earlier.count(statsOf(cluster.machine.Stats())) // its loop has ended
		if f.turn != edgesTurn {
			f.passToEdge(cluster.machine.Baton(cluster.clock.local(transport.Now())))
		}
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
