package bus

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// Mesh says how an embedded server joins those of other relays.
type Mesh struct {
	Listen    string   // empty for a lone relay
	Advertise string   // where the others reach Listen, if that differs
	Routes    []string // some of the others; they name the rest
	// TLS is for both ends of a route, and must refuse strangers.
	TLS *tls.Config
}

// Embedded is a NATS server inside the relay's process. It takes no client but its own relay.
type Embedded struct {
	server         *server.Server
	name, password string
	stop           chan struct{}
	closing        sync.Once
	rejoining      sync.WaitGroup
}

// Embed starts a server.
func Embed(mesh Mesh, log *slog.Logger) (*Embedded, error) {
	e := &Embedded{name: serverName(mesh), password: rand.Text(), stop: make(chan struct{})}
	options, err := e.options(mesh)
	if err != nil {
		return nil, err
	}
	if e.server, err = server.NewServer(options); err != nil {
		return nil, err
	}
	logger := serverLog{log, make(chan error, 1)}
	e.server.SetLogger(logger, false, false)
	e.server.Start()
	for !e.server.ReadyForConnections(50 * time.Millisecond) {
		select {
		case err := <-logger.fatal:
			e.Close()
			return nil, err
		default:
		}
	}
	if mesh.Listen != "" {
		e.rejoining.Go(func() { e.rejoin(mesh, logger) })
	}
	return e, nil
}

func (e *Embedded) options(mesh Mesh) (*server.Options, error) {
	options := &server.Options{ServerName: e.name, NoSigs: true, DontListen: true, Authorization: e.password}
	if mesh.Listen == "" {
		return options, nil
	}
	return options, mesh.configure(options)
}

func (m Mesh) configure(options *server.Options) error {
	listen, err := net.ResolveTCPAddr("tcp", m.Listen)
	if err != nil {
		return err
	}
	// The server opens its routes only once it listens for clients, so it gets
	// a port on loopback whose password nobody else has.
	options.DontListen, options.Host, options.Port = false, "127.0.0.1", server.RANDOM_PORT
	options.ConnectErrorReports, options.ReconnectErrorReports = 60, 60 // a dead relay is logged once a minute
	options.Cluster = server.ClusterOpts{
		Name: "steadycast", Port: cmp.Or(listen.Port, server.RANDOM_PORT), Advertise: m.Advertise, TLSConfig: m.TLS,
		PoolSize:     -1, // one connection for each pair of relays
		PingInterval: ping, MaxPingsOut: 2, WriteDeadline: 2 * ping,
		// Routes that were only heard of are otherwise given up at the first
		// failure, and messages are never forwarded round a missing one.
		ConnectRetries: 3600,
		Compression:    server.CompressionOpts{Mode: server.CompressionOff},
	}
	if listen.IP != nil {
		options.Cluster.Host = listen.IP.String()
	}
	for _, route := range m.Routes {
		options.Routes = append(options.Routes, &url.URL{Scheme: "nats-route", Host: route})
	}
	return nil
}

// Addr returns the address that routes are taken on, if any.
func (e *Embedded) Addr() string {
	if addr := e.server.ClusterAddr(); addr != nil {
		return addr.String()
	}
	return ""
}

// Close stops the server.
func (e *Embedded) Close() {
	e.closing.Do(func() { close(e.stop) })
	e.rejoining.Wait()
	e.server.Shutdown()
	e.server.WaitForShutdown()
}

func (e *Embedded) access() []nats.Option {
	return []nats.Option{nats.InProcessServer(e.server), nats.Token(e.password), nats.IgnoreDiscoveredServers()}
}

// serverLog passes on the server's errors, and keeps its chatter for debugging.
type serverLog struct {
	log   *slog.Logger
	fatal chan error
}

func (l serverLog) Fatalf(format string, v ...any) {
	select {
	case l.fatal <- fmt.Errorf(format, v...):
	default:
	}
}

func (l serverLog) Errorf(format string, v ...any) {
	l.log.Warn("embedded NATS", "error", fmt.Sprintf(format, v...))
}

func (l serverLog) Noticef(format string, v ...any) {
	l.log.Debug("embedded NATS", "notice", fmt.Sprintf(format, v...))
}

func (l serverLog) Warnf(format string, v ...any) { l.Noticef(format, v...) }
func (serverLog) Debugf(string, ...any)           {}
func (serverLog) Tracef(string, ...any)           {}
