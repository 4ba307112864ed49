package link

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	tcpHeaders  units.Bytes = 20 + 32
	segmentSize             = netem.MTU - tcpHeaders
	flightSize              = 10 * segmentSize // the initial window of RFC 6928

	firstTimeout   = time.Second // RFC 6298, before any round trip is known
	leastTimeout   = 200 * time.Millisecond
	longestTimeout = 4 * time.Second
	// giveUp breaks a connection that gets nothing through. It is longer than a
	// relay waits, so that it is never what tells the relay of a client's going.
	giveUp = 65 * time.Second
)

// stream makes a TCP connection pay its way across a path. The bytes travel on
// the machine's own TCP, but only once stand-ins of their size have crossed the
// links, been lost, and been sent again. There is one flight under way in each
// direction, which suits signalling and pages, not bulk.
type stream struct {
	gateway   *Gateway
	host      string
	flow      uint32
	ways      [2]*way // by Heading
	roundTrip time.Duration
}

// DialContext connects to a TCP address across the gateway's path.
func (g *Gateway) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	s, server, err := g.connect(ctx, network, address)
	if err != nil {
		return nil, err
	}
	client, near := net.Pipe()
	go s.join(near, server)
	return client, nil
}

func (g *Gateway) connect(ctx context.Context, network, address string) (*stream, net.Conn, error) {
	s := &stream{gateway: g, host: address, flow: g.Path.network.flows.Add(1)}
	s.ways[Up], s.ways[Down] = g.ways(g.Publishes, nil)
	began := time.Now()
	if !s.cross(ctx, Up, 0, firstTimeout) || !s.cross(ctx, Down, 0, firstTimeout) {
		return nil, nil, &net.OpError{Op: "dial", Net: network, Err: context.DeadlineExceeded}
	}
	s.roundTrip = min(time.Since(began), firstTimeout)
	if g.Resolve != nil {
		if address = g.Resolve(address); address == "" {
			return nil, nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
		}
	}
	var dialer net.Dialer
	if server, err := netip.ParseAddrPort(address); err == nil {
		dialer.LocalAddr = &net.TCPAddr{IP: g.source(server.Addr()).AsSlice()}
	}
	server, err := dialer.DialContext(ctx, network, address)
	return s, server, err
}

// join carries both directions until either end closes.
func (s *stream) join(client, server net.Conn) {
	ctx, hangUp := context.WithCancel(s.gateway.Path.network.ctx)
	context.AfterFunc(ctx, func() { client.Close(); server.Close() })
	go func() { s.pump(ctx, Up, client, server); hangUp() }()
	s.pump(ctx, Down, server, client)
	hangUp()
}

func (s *stream) pump(ctx context.Context, heading Heading, from, to net.Conn) {
	// Reading runs ahead, so that writes made together travel together.
	chunks := make(chan []byte, 16)
	go func() {
		defer close(chunks)
		var tap Tap
		for {
			chunk := make([]byte, 2*segmentSize)
			n, err := from.Read(chunk)
			if err != nil {
				return
			}
			if watch := s.gateway.WatchUpgrade; tap != nil {
				tap(transport.Now(), heading, chunk[:n])
			} else if watch != nil && heading == Down && bytes.HasPrefix(chunk, []byte("HTTP/1.1 101 ")) {
				tap = watch(s.host)
			}
			select {
			case chunks <- chunk[:n]:
			case <-ctx.Done():
				return
			}
		}
	}()
	timeout := s.roundTrip + leastTimeout
	for flight := range chunks {
		for len(chunks) > 0 && units.Bytes(len(flight)) < flightSize {
			flight = append(flight, <-chunks...)
		}
		if !s.cross(ctx, heading, units.Bytes(len(flight)), timeout) {
			return
		}
		if _, err := to.Write(flight); err != nil {
			return
		}
		s.send(Up+Down-heading, 0, func() {}) // the acknowledgement's share of the way back
	}
	s.cross(ctx, heading, 0, timeout) // a close, too, is heard only if it gets through
}

// cross returns once every segment of size bytes has arrived, or false if ctx ends
// or it gives up first.
func (s *stream) cross(ctx context.Context, heading Heading, size units.Bytes, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	var mu sync.Mutex
	missing := map[units.Bytes]bool{0: true} // by offset
	for offset := segmentSize; offset < size; offset += segmentSize {
		missing[offset] = true
	}
	count, arrivals := len(missing), make(chan struct{}, len(missing))
	for {
		for offset := units.Bytes(0); offset == 0 || offset < size; offset += segmentSize {
			mu.Lock()
			wanted := missing[offset]
			mu.Unlock()
			if wanted {
				s.send(heading, min(segmentSize, size-offset), func() {
					mu.Lock()
					defer mu.Unlock()
					if missing[offset] {
						missing[offset] = false
						arrivals <- struct{}{}
					}
				})
			}
		}
		for waiting := true; waiting; {
			select {
			case <-arrivals:
				if count--; count == 0 {
					return true
				}
			case <-time.After(timeout):
				waiting, timeout = false, min(2*timeout, longestTimeout)
			case <-ctx.Done():
				return false
			}
		}
	}
}

// send sends one segment. Cuts act at the server's end of the path.
func (s *stream) send(heading Heading, payload units.Bytes, arrive func()) {
	if heading == Down && s.gateway.cuts(s.host, Down) {
		return
	}
	s.ways[heading].send(transport.Now(), s.flow, tcpHeaders+payload, nil, func([]byte) {
		if heading == Down || !s.gateway.cuts(s.host, Up) {
			arrive()
		}
	})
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
