package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

const patience, testSSRC = linktest.Patience, linktest.SSRC

var eventually, video, receiverReport = linktest.Eventually, linktest.Video, linktest.ReceiverReport

// probe is an endpoint whose machine reports every call, and does nothing else.
type probe struct {
	*Endpoint
	t        testing.TB
	stop     func()
	opened   chan opening
	closed   chan session.Refusal
	received chan arrival
	moving   chan netip.AddrPort
	moved    chan netip.AddrPort
	delayed  chan time.Duration
	place    atomic.Int32 // the loop for the next session
	held     []*Endpoint  // by the Control under way
}

type opening struct {
	id session.ID
	session.Terms
}

type arrival struct {
	id           session.ID
	data         []byte
	now, arrived units.Instant
}

func start(t testing.TB, config Config) *probe {
	t.Helper()
	e, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	p := &probe{
		Endpoint: e, t: t, opened: make(chan opening, 64), closed: make(chan session.Refusal, 64),
		received: make(chan arrival, 4096), delayed: make(chan time.Duration, 64),
		moving: make(chan netip.AddrPort, 64), moved: make(chan netip.AddrPort, 64),
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- e.Run(ctx, p, slices.Repeat([]session.Loop{p}, len(e.Loops())-1)...) }()
	p.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(p.stop)
	return p
}

// offline returns an endpoint with no sockets and no loop, whose clock the test moves.
func offline(now units.Instant, machine session.Machine) *Endpoint {
	e := new(Endpoint)
	e.assemble(now)
	e.machine = machine
	return e
}

func startRelay(t testing.TB) *probe { return start(t, Config{Listen: "127.0.0.1:0", Crowded: true}) }

func report[T any](to chan T, event T) {
	select {
	case to <- event:
	default:
	}
}

func await[T any](t testing.TB, from chan T) T {
	t.Helper()
	select {
	case event := <-from:
		return event
	case <-time.After(patience):
		var event T
		t.Fatalf("no %T came", event)
		return event
	}
}

func (p *probe) Opened(_ units.Instant, id session.ID, terms session.Terms) {
	report(p.opened, opening{id, terms})
}
func (p *probe) Closed(_ units.Instant, _ session.ID, why session.Refusal) { report(p.closed, why) }
func (p *probe) Receive(now, arrived units.Instant, id session.ID, data []byte) {
	report(p.received, arrival{id, slices.Clone(data), now, arrived})
}
func (p *probe) Advance(units.Instant) units.Instant                               { return units.Never }
func (p *probe) Admit(units.Instant, session.ID, session.Request) *session.Refusal { return nil }
func (*probe) Checked(units.Instant, session.ID)                                   {}
func (p *probe) Moving(_ units.Instant, _ session.ID, to netip.AddrPort)           { report(p.moving, to) }
func (p *probe) Moved(_ units.Instant, _ session.ID, to netip.AddrPort)            { report(p.moved, to) }
func (p *probe) Delayed(from, until units.Instant)                                 { report(p.delayed, until.Sub(from)) }
func (p *probe) Worked(units.Instant, session.Work)                                {}
func (p *probe) Heard(units.Instant, string, []byte)                               {}

func (p *probe) Control(now units.Instant, f func(units.Instant)) {
	f(now)
	for _, e := range p.held {
		e.LetGo()
	}
	p.held = nil
}

func (p *probe) HoldAll() bool {
	for _, e := range p.Loops() {
		if e == p.crew.controller {
			continue
		}
		if _, ok := e.Hold(false); !ok {
			return false
		}
		p.held = append(p.held, e)
	}
	return true
}

func (p *probe) ControlDue() units.Instant         { return units.Never }
func (p *probe) Place(session.Request) (int, bool) { return int(p.place.Load()), true }

func (p *probe) do(f func(now units.Instant)) {
	p.t.Helper()
	if err := p.Do(context.Background(), f); err != nil {
		p.t.Fatal(err)
	}
}

// send sends datagrams in one turn, which no stall of the test's machine makes stale.
func (p *probe) send(id session.ID, datagrams ...[]byte) {
	p.t.Helper()
	p.do(func(units.Instant) {
		p.now = p.now.Add(patience)
		for _, d := range datagrams {
			p.Send(id, d[:minDatagram], d[minDatagram:])
		}
		p.outbox.Flush()
		p.tick()
	})
}

// signal carries offers straight to p.
func (p *probe) signal(ctx context.Context, _ session.Address, request session.Request, offer string) (Answer, *session.Refusal) {
	_, answer, refusal := p.Accept(ctx, request, offer)
	return Answer{SDP: answer}, refusal
}

func (p *probe) dial(request session.Request) {
	p.do(func(units.Instant) { p.Dial("relay", request) })
}

// pair is an open session between a relay and a viewer.
type pair struct {
	relay, viewer     *probe
	atRelay, atViewer opening
}

func connect(t testing.TB, relay *probe, config Config) pair {
	t.Helper()
	if config.Signal == nil {
		config.Signal = relay.signal
	}
	viewer := start(t, config)
	viewer.dial(session.Request{Role: session.Watch})
	return pair{relay, viewer, await(t, relay.opened), await(t, viewer.opened)}
}

// works checks that a datagram gets through each way.
func (s pair) works(t testing.TB, sequence uint16) {
	t.Helper()
	down, up := video(sequence, 100), receiverReport()
	s.relay.send(s.atRelay.id, down)
	s.viewer.send(s.atViewer.id, up)
	if got := await(t, s.viewer.received).data; !slices.Equal(got, down) {
		t.Errorf("the viewer got %x, want %x", got, down)
	}
	if got := await(t, s.relay.received).data; !slices.Equal(got, up) {
		t.Errorf("the relay got %x, want %x", got, up)
	}
}

// nat is a viewer's socket, on which a test can lose, copy and redirect
// datagrams, and which can take a new address.
type nat struct {
	net.PacketConn // the first; for the methods that do not matter

	t      testing.TB
	mu     sync.Mutex
	conn   net.PacketConn
	passes func(outward bool, data []byte) bool
}

func newNAT(t testing.TB, passes func(outward bool, data []byte) bool) *nat {
	conn := loopback(t)
	return &nat{PacketConn: conn, conn: conn, t: t, passes: passes}
}

func loopback(t testing.TB) net.PacketConn {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn.(*net.UDPConn).SetReadBuffer(udp.SessionBuffer)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (n *nat) config() Config {
	return Config{socket: func() (net.PacketConn, error) { return n, nil }}
}

func (n *nat) current() net.PacketConn {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.conn
}

func (n *nat) lets(outward bool, data []byte) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.passes == nil || n.passes(outward, data)
}

func (n *nat) rebind() netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conn.Close()
	n.conn = loopback(n.t)
	return link.AddrPort(n.conn.LocalAddr())
}

func (n *nat) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		conn := n.current()
		size, from, err := conn.ReadFrom(b)
		if err == nil && n.lets(false, b[:size]) || err != nil && conn == n.current() {
			return size, from, err
		}
	}
}

func (n *nat) WriteTo(b []byte, to net.Addr) (int, error) {
	if !n.lets(true, b) {
		return len(b), nil
	}
	return n.current().WriteTo(b, to)
}

func (n *nat) Close() error { return n.current().Close() }

func isSTUN(data []byte) bool { return data[0] < 4 }
func isDTLS(data []byte) bool { return data[0] >= 20 && data[0] < 64 }
