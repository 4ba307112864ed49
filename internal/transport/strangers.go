package transport

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/connlimit"
)

const (
	// maxStrangers bounds each of the two kinds of stranger.
	maxStrangers = 2048
	// A client's first datagram is an ICE check, which claims the connection for
	// its session. These allow for a loop that is behind, and for one repeat.
	claimWithin          = 3 * time.Second
	maxStrangerDatagrams = 2
)

// strangers is the TCP connections that no session has claimed yet. Anybody can
// open one, so those from where an offer has just been accepted have places of
// their own, which cannot be had without a token. Any goroutine may call it.
type strangers struct {
	mu                   sync.Mutex
	offers               map[netip.Prefix]units.Instant // until when each client is expected
	swept                units.Instant
	expected, unexpected *connlimit.Table[*tcpLink]
}

func newStrangers() *strangers {
	return &strangers{
		offers:   map[netip.Prefix]units.Instant{},
		expected: connlimit.New[*tcpLink](maxStrangers), unexpected: connlimit.New[*tcpLink](maxStrangers),
	}
}

// Expect says that an offer from addr was accepted, so that a TCP connection from
// there need not compete with those that anybody can open.
func (e *Endpoint) Expect(addr netip.Addr) {
	s, now := e.strangers, Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.swept) > handshakeTimeout {
		s.swept = now
		maps.DeleteFunc(s.offers, func(_ netip.Prefix, until units.Instant) bool { return until < now })
	}
	s.offers[connlimit.Client(addr)] = now.Add(handshakeTimeout)
}

// add takes a new connection, and returns the one that must make room for it, if any.
func (s *strangers) add(l *tcpLink, from netip.Addr) (evicted *tcpLink, full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if Now() < s.offers[connlimit.Client(from)] {
		return s.expected.Add(l, from)
	}
	return s.unexpected.Add(l, from)
}

// remove frees a connection's place, and reports whether it had one.
func (s *strangers) remove(l *tcpLink) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.expected.Remove(l) || s.unexpected.Remove(l)
}

// receiveStranger serves an accepted connection, and closes it unless a session claims it soon.
func (e *Endpoint) receiveStranger(l *tcpLink) {
	if evicted, full := e.strangers.add(l, l.remote().Addr()); full {
		evicted.reset()
		e.count.drop(Overflow, 1)
	}
	l.unclaimed = time.AfterFunc(claimWithin, func() {
		if e.strangers.remove(l) {
			l.reset()
		}
	})
	e.serveTCP(l)
}

// claim notes that a session has a path on a connection.
func (e *Endpoint) claim(l *tcpLink, p *peer) {
	if p.caller == nil {
		l.pace.CompareAndSwap(nil, readingPace(p.role))
	}
	l.claimed.Store(true)
	e.strangers.remove(l)
}
