// Package server is a relay's shell: it gives the relay's state machine its
// sockets, its HTTP API, its bus and its clock, and checks tokens for it.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/acme"
	"github.com/steadycast/steadycast/internal/server/bus"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/internal/server/steal"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const anyLoopbackPort = "127.0.0.1:0"

// Addrs says where a relay came to listen.
type Addrs struct {
	URL   session.Address `json:"url"`
	HTTP  string          `json:"http"`
	UDP   string          `json:"udp"`
	Bus   string          `json:"bus,omitempty"`
	Admin string          `json:"admin,omitempty"`
	ACME  string          `json:"acme,omitempty"`
}

// Server is a running relay.
type Server struct {
	config Config
	addrs  Addrs
	log    *slog.Logger
	began  time.Time

	endpoint   *transport.Endpoint
	bus        *bus.Bus
	relay      *relay.Relay   // to be touched only through the endpoint's Do or Post
	loops      []*relay.Relay // that, and the others that share its machine
	machine    session.Server // the relay, as the endpoint sees it
	peers      *whip.Dialer
	meshHTTP   *meshHTTP
	pullOffers *pullOffers
	namedPeers []session.Address
	upstream   *upstream // nil except on an edge
	edges      edges
	gateways   gatewayBook
	sample     atomic.Pointer[sample]

	ready     glance[readiness]
	catalogue glance[relay.Catalogue]
	roll      glance[[]session.Address]
	statement glance[cluster.Statement]
	detours   detours
	reach     reachability
	steal     steal.Meter

	crowd    *crowd
	door     *door
	denials  *denials
	sessions *sessions
	refusals *refusals
	panics   *panics
	files    []reloader

	certificates *acme.Keeper // nil without --acme

	recordings *recordings // nil without a store
	sharing    *sharing
	history    *history.Store
	searching  chan struct{} // held while an answer is made of the history
	webhooks   *webhooks     // nil if it sends none

	state              state
	historyBegan       time.Time
	historyCursors     cursors
	takenBack, leaving atomic.Bool  // see handon.go
	historyMovedAt     atomic.Int64 // likewise; a time since began

	joined       atomic.Bool // see meeting.go
	savingJoined sync.Mutex

	life       context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	closers    []func() // in the order that things were opened
	closeOnce  sync.Once
}

// Start starts a relay. Wait or Close must follow.
func Start(c Config) (*Server, error) {
	c.Keys = slices.DeleteFunc(slices.Clone(c.Keys), func(place string) bool { return place == "" }) // as an unset variable gives
	if err := c.validate(); err != nil {
		return nil, err
	}
	c.Loops = c.mostLoops()
	s := &Server{config: c, log: cmp.Or(c.Log, slog.New(slog.DiscardHandler)), sessions: newSessions()}
	s.crowd, s.refusals = newCrowd(), newRefusals(s.log)
	s.panics = newPanics(s.log)
	s.ready.question, s.ready.goodFor = readinessOf, 20*time.Millisecond
	s.catalogue.prepare = (*cluster.Node).Refresh
	s.catalogue.question, s.catalogue.goodFor = (*relay.Relay).Catalogue, 500*time.Millisecond
	s.roll.question, s.roll.goodFor = (*relay.Relay).Relays, 20*time.Millisecond
	s.statement.question, s.statement.goodFor = (*relay.Relay).Statement, 20*time.Millisecond
	s.life, s.stop = context.WithCancelCause(context.Background())
	if err := s.open(); err != nil {
		s.Close()
		return nil, err
	}
	s.log.Info("listening", "url", s.addrs.URL, "http", s.addrs.HTTP, "udp", s.addrs.UDP, "loops", c.Loops, "bus", s.addrs.Bus, "admin", s.addrs.Admin)
	if c.Open {
		s.log.Warn("running open: anybody who can reach this relay may watch and publish")
	}
	s.warnOfPlainNames()
	if cores := transport.Cores(); c.Loops > cores {
		s.log.Warn("there are more loops than cores, so video may wait for one; leave --loops out", "loops", c.Loops, "cores", cores)
	}
	return s, nil
}

func (s *Server) open() (err error) {
	if s.namedPeers, err = whip.ParseAddresses(s.config.Peers); err != nil {
		return mistake("--peers: %w", err)
	}
	if err := s.openDoor(); err != nil {
		return err
	}
	if err := s.openUpstream(); err != nil {
		return err
	}
	public, err := s.listen("--listen", cmp.Or(s.config.Listen, anyLoopbackPort))
	if err != nil {
		return err
	}
	s.addrs.HTTP = public.Addr().String()
	if s.addrs.URL, err = s.config.address(public.Addr().(*net.TCPAddr)); err != nil {
		return mistake("--url: %w", err)
	}
	if err := s.openDenials(); err != nil {
		return err
	}
	s.openState()
	if s.config.StateDir == "" {
		s.recallJoining(s.state.dir)
	}
	if err := s.openRecordings(); err != nil {
		return err
	}
	openSharing(s)
	if err := s.openCertificates(); err != nil {
		return err
	}
	s.denials.keepPostdated()
	guarded := whip.TrustSecret(s.config.Secret, s.config.plainHTTP(), s.config.secrets()[1:]...).Guard(s.config.Lab.HTTP)
	credential := func(r session.Request) string { return s.config.Secret.Credential(pullScope(r.Camera), time.Now()) }
	s.peers, s.meshHTTP = whip.NewDialer(guarded, credential), newMeshHTTP(s)
	s.pullOffers = newPullOffers(s.peers, whip.NewDialer(s.meshHTTP, credential))
	s.closers = append(s.closers, s.peers.Close)
	nats, err := s.findNATS()
	if err != nil {
		return err
	}
	s.sample.Store(&sample{})
	if err := s.openLoops(nats); err != nil {
		return err
	}
	s.denials.recallMembers()
	s.openMembers()
	s.recallMementos()
	s.openHistory()
	s.takeSample()
	if err := s.openWebhooks(); err != nil {
		return err
	}
	s.began = time.Now()
	s.upstream.start()
	if err := cmp.Or(s.servePublic(public), s.serveAdmin()); err != nil {
		return err
	}
	s.goroutines.Go(s.takeBack)
	s.goroutines.Go(s.keepHouse)
	if s.clustered() {
		s.goroutines.Go(func() { s.steal.Run(s.life) })
	}
	if s.joined.Load() {
		go s.keepJoining()
	}
	s.goroutines.Go(s.keepPulling)
	s.goroutines.Go(s.watchFolder)
	s.goroutines.Go(s.denials.keep)
	return nil
}

// findNATS says how to reach NATS, and first starts a server if none was given.
func (s *Server) findNATS() (c bus.Config, err error) {
	c = bus.Config{URLs: s.config.NATS, Credentials: s.config.NATSCreds, Log: s.log}
	if len(c.URLs) > 0 {
		c.Key = s.config.Secret.BusKey()          // the embedded servers admit nobody else
		c.WaitUntil = time.Now().Add(time.Second) // for all the loops together
		if other := s.config.OtherSecret; other != "" {
			c.OtherKey = other.BusKey()
		}
		return c, nil
	}
	mesh := bus.Mesh{Listen: s.config.BusListen, Advertise: s.config.BusAdvertise, Routes: s.config.BusRoutes}
	if mesh.TLS, err = s.config.secrets().TLS(); err != nil {
		return c, err
	}
	if c.Embedded, err = bus.Embed(mesh, s.log); err != nil {
		return c, fmt.Errorf("%w; choose another address with --bus-listen", err)
	}
	s.closers = append(s.closers, c.Embedded.Close)
	s.addrs.Bus = c.Embedded.Addr()
	return c, nil
}

// keepHouse does what is too slow for the loop, or needs the wall clock.
func (s *Server) keepHouse() {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case now := <-tick.C:
			for _, file := range s.files {
				file.follow(now, s.log)
			}
			s.expire(now)
			s.crowd.sweep(now)
			s.endpoint.PostBeside(s.setWallClock)
			s.endpoint.PostBeside(s.heedDoor)
			s.endpoint.PostBeside(s.reviewEdges)
			s.takeSample()
		case <-s.life.Done():
			return
		}
	}
}

// Addrs returns where the relay listens.
func (s *Server) Addrs() Addrs { return s.addrs }

// Wait serves until ctx ends, then hands cameras and viewers to other relays,
// and closes. It returns an error only if the relay failed.
func (s *Server) Wait(ctx context.Context) error {
	defer s.Close()
	select {
	case <-ctx.Done():
		s.drain()
	case <-s.life.Done():
	}
	if err := context.Cause(s.life); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (s *Server) drain() {
	s.log.Info("draining; a second signal stops at once")
	began := time.Now()
	s.endpoint.Do(s.life, s.relay.Drain)
	for range time.Tick(20 * time.Millisecond) {
		if drained, err := ask(s.life, s, func(r *relay.Relay, _ units.Instant) bool { return r.Drained() }); err != nil || drained {
			break
		}
	}
	s.log.Info("drained", "took", time.Since(began).Round(time.Millisecond))
	s.handOn(began)
	if s.config.RemoveOnStop {
		s.log.Info("removed from the cluster", "untold", s.tellOfRemoval(s.life, s.addrs.URL))
	}
}

// Close stops the relay at once, leaving its clients to fail over.
func (s *Server) Close() {
	s.closeOnce.Do(func() {
		s.stop(nil)
		for _, closer := range slices.Backward(s.closers) {
			closer()
		}
		s.goroutines.Wait()
	})
}
