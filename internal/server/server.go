// Package server is a relay's shell: it gives the relay's state machine its
// sockets, its HTTP API, its bus and its clock, and checks tokens for it.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/bus"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/whip"
)

const anyLoopbackPort = "127.0.0.1:0"

// Addrs says where a relay came to listen.
type Addrs struct {
	URL   session.Address `json:"url"`
	HTTP  string          `json:"http"`
	UDP   string          `json:"udp"`
	Bus   string          `json:"bus,omitempty"`
	Admin string          `json:"admin,omitempty"`
}

// Server is a running relay.
type Server struct {
	config Config
	addrs  Addrs
	log    *slog.Logger

	endpoint   *transport.Endpoint
	relay      *relay.Relay   // to be touched only on the endpoint's loop
	machine    session.Server // the relay, as the loop sees it
	bus        *bus.Bus
	peers      *whip.Dialer
	namedPeers []session.Address
	sample     atomic.Pointer[sample]

	ready     glance[bool]
	catalogue glance[relay.Catalogue]

	crowd    *crowd
	door     *door
	sessions *sessions
	refusals *refusals
	files    []interface{ reload(*slog.Logger) }

	life       context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	closers    []func() // in the order that things were opened
	closeOnce  sync.Once
}

// Start starts a relay. Wait or Close must follow.
func Start(c Config) (*Server, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	s := &Server{config: c, log: cmp.Or(c.Log, slog.New(slog.DiscardHandler)), sessions: newSessions()}
	s.crowd, s.refusals = newCrowd(), newRefusals(s.log)
	s.ready.question, s.ready.goodFor = isReady, 20*time.Millisecond
	s.catalogue.question, s.catalogue.goodFor = (*relay.Relay).Catalogue, 500*time.Millisecond
	s.life, s.stop = context.WithCancelCause(context.Background())
	if err := s.open(); err != nil {
		s.Close()
		return nil, err
	}
	s.log.Info("listening", "url", s.addrs.URL, "http", s.addrs.HTTP, "udp", s.addrs.UDP, "bus", s.addrs.Bus, "admin", s.addrs.Admin)
	if c.Open {
		s.log.Warn("running open: anybody who can reach this relay may watch and publish")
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
	public, err := s.listen("--listen", cmp.Or(s.config.Listen, anyLoopbackPort))
	if err != nil {
		return err
	}
	s.addrs.HTTP = public.Addr().String()
	if s.addrs.URL, err = s.config.address(public.Addr().(*net.TCPAddr)); err != nil {
		return mistake("--url: %w", err)
	}
	if err := s.openEndpoint(); err != nil {
		return err
	}
	if err := s.openBus(); err != nil {
		s.endpoint.Release()
		return err
	}
	s.runRelay()
	s.sample.Store(&sample{})
	s.takeSample()
	if err := cmp.Or(s.servePublic(public), s.serveAdmin()); err != nil {
		return err
	}
	s.goroutines.Go(s.keepHouse)
	return nil
}

func (s *Server) openEndpoint() error {
	advertise, err := s.config.advertised()
	if err != nil {
		return err
	}
	s.peers = whip.NewDialer(s.config.Lab.HTTP, func(r session.Request) string {
		return s.config.Secret.Credential(pullScope(r.Camera), time.Now())
	})
	s.closers = append(s.closers, s.peers.Close)
	s.endpoint, err = transport.Listen(transport.Config{
		Listen: cmp.Or(s.config.UDP, anyLoopbackPort), TCP: true, Crowded: true, Advertise: advertise,
		Workers: min(runtime.GOMAXPROCS(0)-1, 8), Signal: s.peers.Signal,
	})
	if err != nil {
		return fmt.Errorf("%w; choose another address with --udp", err)
	}
	s.addrs.UDP = s.endpoint.Addr().String()
	s.endpoint.OnEnd(s.sessions.ended)
	return nil
}

func (s *Server) openBus() (err error) {
	c := bus.Config{URLs: s.config.NATS, Credentials: s.config.NATSCreds, Log: s.log, Heard: func(subject string, message []byte) bool {
		return s.endpoint.Post(func(now units.Instant) { s.machine.Heard(now, subject, message) })
	}}
	if len(c.URLs) == 0 {
		mesh := bus.Mesh{Listen: s.config.BusListen, Advertise: s.config.BusAdvertise, Routes: s.config.BusRoutes}
		if mesh.TLS, err = s.config.Secret.TLS(); err != nil {
			return err
		}
		if c.Embedded, err = bus.Embed(mesh, s.log); err != nil {
			return fmt.Errorf("%w; choose another address with --bus-listen", err)
		}
		s.closers = append(s.closers, c.Embedded.Close)
		s.addrs.Bus = c.Embedded.Addr()
	}
	if s.bus, err = bus.Connect(c); err != nil {
		return mistake("%w", err)
	}
	s.closers = append(s.closers, s.bus.Close)
	return nil
}

func (s *Server) runRelay() {
	build := func(shell session.Shell) session.Server {
		s.relay = relay.New(transport.Now(), relay.Config{
			Address: s.addrs.URL, Peers: s.namedPeers, Capacity: s.config.Capacity, Sites: s.config.Sites, Policy: s.config.Lab.Policy,
			Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		}, shell, s.bus)
		s.setWallClock()
		return s.relay
	}
	if tap := s.config.Lab.Tap; tap != nil {
		s.machine = tap(s.endpoint, build)
	} else {
		s.machine = build(s.endpoint)
	}
	s.goroutines.Go(func() { s.stop(s.endpoint.Run(s.life, s.machine)) })
}

func (s *Server) setWallClock() {
	s.relay.SetWallClock(transport.Now(), time.Now().Add(s.config.Lab.ClockError))
}

// keepHouse does what is too slow for the loop, or needs the wall clock.
func (s *Server) keepHouse() {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case now := <-tick.C:
			for _, file := range s.files {
				file.reload(s.log)
			}
			s.expire(now)
			s.crowd.sweep(now)
			s.endpoint.Post(func(units.Instant) { s.setWallClock() })
			s.takeSample()
		case <-s.life.Done():
			return
		}
	}
}

// ask returns what f makes of the relay, on its loop.
func ask[T any](ctx context.Context, s *Server, f func(*relay.Relay, units.Instant) T) (answer T, err error) {
	err = s.endpoint.Do(ctx, func(now units.Instant) { answer = f(s.relay, now) })
	return answer, err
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
		if drained, err := ask(s.life, s, func(r *relay.Relay, _ units.Instant) bool { return r.Drained() }); drained || err != nil {
			break
		}
	}
	s.log.Info("drained", "took", time.Since(began).Round(time.Millisecond))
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
