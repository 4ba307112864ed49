package tcp

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/connlimit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const (
	// maxStrangers bounds each of the two kinds of stranger.
	maxStrangers = 2048
	// A client's first datagram is an ICE check, which claims the connection for
	// its session. These allow for a loop that is behind, and for one repeat.
	claimWithin          = 3 * time.Second
	MaxStrangerDatagrams = 2
)

// strangers is the TCP connections that no session has claimed yet. Anybody can
// open one, so those from where an offer has just been accepted have places of
// their own, which cannot be had without a token. Any goroutine may call it.
type strangers struct {
	mu                   sync.Mutex
	offers               map[netip.Prefix]units.Instant // until when each client is expected
	swept                units.Instant
	expected, unexpected *connlimit.Table[*Link]
}

func newStrangers() *strangers {
	return &strangers{
		offers:   map[netip.Prefix]units.Instant{},
		expected: connlimit.New[*Link](maxStrangers), unexpected: connlimit.New[*Link](maxStrangers),
	}
}

func (s *strangers) expect(addr netip.Addr, within time.Duration) {
	now := link.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.swept) > within {
		s.swept = now
		maps.DeleteFunc(s.offers, func(_ netip.Prefix, until units.Instant) bool { return until < now })
	}
	s.offers[connlimit.Client(addr)] = now.Add(within)
}

// add takes a new connection, and returns the one that must make room for it, if any.
func (s *strangers) add(l *Link, from netip.Addr) (evicted *Link, full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if link.Now() < s.offers[connlimit.Client(from)] {
		return s.expected.Add(l, from)
	}
	return s.unexpected.Add(l, from)
}

// remove frees a connection's place, and reports whether it had one.
func (s *strangers) remove(l *Link) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.expected.Remove(l) || s.unexpected.Remove(l)
}

// Claim says that a session has a path on the connection, which may therefore stay.
func (l *Link) Claim() {
	l.claimed.Store(true)
	l.leaveStrangers()
}

func (l *Link) leaveStrangers() {
	if l.strangers != nil {
		l.strangers.remove(l)
	}
}
