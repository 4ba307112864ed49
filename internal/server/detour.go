package server

import (
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A peer's HTTP side can die while the Bus still hears it. Our own clients then come back and insist.
// A plain one comes back as it came before, and would be redirected there for ever.

const (
	// A client that is back within detourFor may have found nobody where it was sent.
	detourFor   = time.Minute
	mostDetours = 4096
	// What was seen of a peer stands for lookFor, however many clients come back.
	lookFor = time.Second
)

type detour struct {
	client netip.Addr
	role   session.Role
	camera string
	to     session.Address
}

// detours are the redirects that plain clients have lately been given.
type detours struct {
	mu    sync.Mutex
	given map[detour]time.Time
	swept time.Time
	looks map[session.Address]look
}

type look struct {
	at      time.Time
	answers func() bool // waits for the look to end
}

// leadsNowhere reports whether a plain client is better served here than sent to a peer. The peer's silence is
// not enough, since clients may reach one that this relay cannot. So it is sent there every other time.
func (s *Server) leadsNowhere(r *http.Request, want session.Request, to session.Address) bool {
	d, key := &s.detours, detour{addressOf(r.RemoteAddr), want.Role, want.Camera, to}
	if !d.note(key, time.Now()) || d.lookAt(to, func() bool { return s.answers(to) })() {
		return false
	}
	// A player is kept only once there is video for it. Until then its redirect may yet work.
	var awaited bool
	if want.Role == session.Watch && s.endpoint.Do(r.Context(), func(now units.Instant) { awaited = s.relay.Summon(now, want.Camera, to) }) != nil || awaited {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.given, key)
	return true
}

// note reports whether the same was given before.
func (d *detours) note(key detour, now time.Time) (again bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.given == nil {
		d.given, d.looks = map[detour]time.Time{}, map[session.Address]look{}
	}
	if now.Sub(d.swept) > lookFor {
		d.swept = now
		maps.DeleteFunc(d.given, func(_ detour, at time.Time) bool { return now.Sub(at) > detourFor })
		maps.DeleteFunc(d.looks, func(_ session.Address, l look) bool { return now.Sub(l.at) > lookFor })
	}
	if _, again = d.given[key]; again || len(d.given) < mostDetours {
		d.given[key] = now
	}
	return again
}

func (s *Server) answers(peer session.Address) bool { return s.answersWithin(peerPatience, peer) }

func (s *Server) answersWithin(patience time.Duration, peer session.Address) bool {
	return s.askPeerWithin(s.life, patience, peer, "/peer/report", url.Values{"limit": {"0"}}, &struct{}{}) == nil
}

func (d *detours) lookAt(peer session.Address, answers func() bool) func() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	l, ok := d.looks[peer]
	if !ok {
		l = look{time.Now(), sync.OnceValue(answers)}
		d.looks[peer] = l
	}
	return l.answers
}
