package sim

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/vtime"
)

// expiry keeps a socket's video from outliving its lease, as package transport does.
type expiry struct {
	lease     time.Duration
	leaseEnds time.Duration
	enforcer  *vtime.Timer  // nil while there has been no lease
	videoAt   time.Duration // when some was last written
	spared    bool          // it holds none, so its timeout is not the lease's

	perishables transport.Perishables
	freshness   *vtime.Timer // nil while no frame has been dated
}

func (h *host) socketOf(id session.ID) *socket {
	if e := h.ends[id]; e != nil {
		return e.socket
	}
	return nil
}

// OverTCP implements feed.TCP.
func (h *host) OverTCP(id session.ID) bool { return h.socketOf(id) != nil }

// Unsent implements feed.TCP.
func (h *host) Unsent(id session.ID) bool {
	for s := range h.ends[id].sockets {
		if s.Unsent() > 0 || s.end.session == nil && s.resent > 0 && s.HoldsMarked() {
			return true
		}
	}
	return false
}

// Backlog implements feed.TCP.
func (h *host) Backlog(id session.ID) time.Duration {
	if s := h.socketOf(id); s != nil {
		return s.Backlog()
	}
	return 0
}

// Connection implements feed.TCP.
func (h *host) Connection(id session.ID) session.Connection {
	if s := h.socketOf(id); s != nil {
		return session.Connection{RoundTrip: s.LeastRoundTrip(), Waiting: s.Unsent() > 0, Resent: s.resent}
	}
	return session.Connection{}
}

// Expire implements feed.TCP.
func (h *host) Expire(id session.ID, at units.Instant, lease, _ time.Duration) {
	for s := range h.ends[id].sockets {
		s.expire(h.clock.When(max(at, 0).Sub(boot)), lease)
	}
}

func (s *socket) inheritLease(from *socket) { s.expire(from.leaseEnds, from.lease) }

func (s *socket) expire(at, lease time.Duration) {
	h := s.end.host
	if lease == 0 {
		return
	}
	if s.enforcer == nil {
		s.enforcer = h.Timer(func() { h.whenAwake(s.enforce) })
	}
	s.leaseEnds, s.lease = at, lease
	s.enforcer.Set(max(s.leaseEnds, h.Now()))
	s.limitRetransmission()
}

// limitRetransmission has the kernel give up with the lease, unless the video now goes by subflows.
func (s *socket) limitRetransmission() {
	rtt, timeout := s.RoundTrip()
	s.UserTimeout = transport.UserTimeout(s.lease, rtt, timeout)
	e := s.end
	relieved := e.session == nil && e.host.Subflows(e.id) != 0
	if s.spared = relieved && e.host.Now()-s.videoAt > media.Deadline && !s.HoldsMarked(); s.spared {
		s.UserTimeout = consentTimeout
	}
}

// carriesVideo is called before some is written.
func (s *socket) carriesVideo() {
	if s.videoAt = s.end.host.Now(); s.spared {
		s.limitRetransmission()
	}
}

func (s *socket) lapsed() bool { return s.enforcer != nil && s.end.host.Now() >= s.leaseEnds }

func (s *socket) enforce() {
	if s.lapsed() && s.HoldsMarked() {
		s.reset()
	}
}

// Perish implements feed.TCP.
func (h *host) Perish(id session.ID, frame media.Timestamp, due units.Instant) {
	for s := range h.ends[id].sockets {
		if s.perishables.Date(frame, due); s.freshness == nil {
			s.freshness = h.Timer(func() { h.whenAwake(s.watchFreshness) })
		}
	}
}

// watchFreshness ends the connection if video is due and has not left, and else looks again when some will be.
func (s *socket) watchFreshness() {
	h := s.end.host
	switch due := s.perishables.Next(s.left); {
	case due == units.Never || s.dead:
	case due <= h.now():
		s.reset()
	default:
		s.freshness.Set(max(h.clock.When(due.Sub(boot)), h.Now()+time.Microsecond))
	}
}

// sluice keeps what waits for the window from leaving while the process is frozen. Package transport holds
// that itself, from a connection's first frame on, and looks at the time before it lets any go. There it
// learns of an open window some half a millisecond late, and has no new data for a tail loss probe; here, neither.
func (s *socket) sluice() {
	h, was := s.end.host, s.Withheld
	s.Withheld = h.freezes > 0 && s.freshness != nil && s.Unsent() > 0
	if s.Withheld && !was {
		h.whenAwake(s.flush)
	} else if was && !s.Withheld {
		s.watchFreshness()
		s.enforce()
	}
}
