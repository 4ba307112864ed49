package link

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/lab/tcp"
)

const (
	firstTimeout   = time.Second // RFC 6298, before any round trip is known
	longestTimeout = 4 * time.Second
	// giveUp breaks a connection that gets nothing through. It is longer than a
	// relay waits, so that it is never what tells the relay of a client's going.
	giveUp = 65 * time.Second
)

// DialContext connects to a TCP address across the gateway's path.
func (g *Gateway) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if g.Mirror != nil {
		server, err := g.resolve(network, address)
		if err != nil {
			return nil, err
		}
		return g.Mirror.dial(ctx, g.newStream(address), server)
	}
	s, server, err := g.connect(ctx, network, address)
	if err != nil {
		return nil, err
	}
	client, near := net.Pipe()
	go s.join(near, server)
	return client, nil
}

func (g *Gateway) newStream(host string) *stream {
	s := &stream{gateway: g, host: host, flow: g.Path.network.flows.Add(1)}
	s.ways[Up], s.ways[Down] = g.ways(host, g.Publishes, nil)
	return s
}

func (g *Gateway) resolve(network, address string) (string, error) {
	if g.Resolve != nil {
		address = g.Resolve(address)
	}
	if address == "" {
		return "", &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	return address, nil
}

func (g *Gateway) connect(ctx context.Context, network, address string) (*stream, net.Conn, error) {
	s := g.newStream(address)
	began := time.Now()
	if !s.shake(ctx, Up) || !s.shake(ctx, Down) {
		return nil, nil, &net.OpError{Op: "dial", Net: network, Err: context.DeadlineExceeded}
	}
	s.roundTrip = min(time.Since(began), firstTimeout)
	address, err := g.resolve(network, address)
	if err != nil {
		return nil, nil, err
	}
	var dialer net.Dialer
	if server, err := netip.ParseAddrPort(address); err == nil {
		dialer.LocalAddr = &net.TCPAddr{IP: g.source(server.Addr()).AsSlice()}
	}
	server, err := dialer.DialContext(ctx, network, address)
	return s, server, err
}

// shake returns once a SYN has crossed, or false if ctx ends or it gives up first.
func (s *stream) shake(ctx context.Context, heading Heading) bool {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	arrived, arrive := context.WithCancel(context.Background())
	defer arrive()
	for timeout := firstTimeout; ; timeout = min(2*timeout, longestTimeout) {
		s.cross(heading, tcp.Headers, arrive)
		select {
		case <-arrived.Done():
			return true
		case <-ctx.Done():
			return false
		case <-time.After(timeout):
		}
	}
}

// Forward carries each connection that listener accepts to a TCP address across
// the gateway's path. It returns when the network closes, and closes listener.
func (g *Gateway) Forward(listener net.Listener, address string) {
	ctx := g.Path.network.ctx
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			s, server, err := g.connect(ctx, "tcp", address)
			if err != nil {
				client.Close()
				return
			}
			s.join(client, server)
		}()
	}
}
