package drill

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport"
)

// mostWaiting is about what a socket's buffer holds of small datagrams.
const mostWaiting = 5000

// probe stands between a relay and its shell. It lets the drill look at the
// relay, and can leave viewers' datagrams waiting, as a reader that is behind would.
type probe struct {
	relay    *relay.Relay
	endpoint *transport.Endpoint

	viewers sync.Map // of their sessions' IDs
	lag     time.Duration
}

// probedLoop is one of that relay's loops.
type probedLoop struct {
	*relay.Relay
	*probe
	waiting []datagram
}

type datagram struct {
	arrived units.Instant
	id      session.ID
	data    []byte
}

func (p *probe) attach(shell session.Shell, build func(session.Shell) session.Server) session.Server {
	loop := build(probedShell{shell, p}).(*relay.Relay)
	if p.relay == nil {
		p.relay, p.endpoint = loop, shell.(*transport.Endpoint)
	}
	return &probedLoop{Relay: loop, probe: p}
}

func (p *probe) isViewer(id session.ID) bool {
	_, is := p.viewers.Load(id)
	return is
}

// look reports false once the relay has stopped.
func (p *probe) look() (b bulletin, ok bool) {
	err := p.endpoint.Do(context.Background(), func(units.Instant) { b = bulletin{Ready: p.relay.Ready(), Viewers: p.relay.Viewers()} })
	return b, err == nil
}

func (p *probe) slow(more time.Duration) {
	_ = p.endpoint.Do(context.Background(), func(units.Instant) { p.lag = max(0, p.lag+more) })
}

func (p *probedLoop) Admit(now units.Instant, id session.ID, request session.Request) *session.Refusal {
	refusal := p.Relay.Admit(now, id, request)
	if refusal == nil && request.Role == session.Watch {
		p.viewers.Store(id, true)
	}
	return refusal
}

func (p *probedLoop) Closed(now units.Instant, id session.ID, why session.Refusal) {
	p.viewers.Delete(id)
	p.Relay.Closed(now, id, why)
}

func (p *probedLoop) Receive(now, arrived units.Instant, id session.ID, data []byte) {
	switch {
	case p.lag == 0 && len(p.waiting) == 0, !p.isViewer(id):
		p.Relay.Receive(now, arrived, id, data)
	case len(p.waiting) < mostWaiting:
		p.waiting = append(p.waiting, datagram{arrived, id, slices.Clone(data)})
	}
}

func (p *probedLoop) Advance(now units.Instant) units.Instant {
	for len(p.waiting) > 0 {
		first := p.waiting[0]
		if due := first.arrived.Add(p.lag); due > now {
			return min(due, p.Relay.Advance(now))
		}
		if p.waiting = p.waiting[1:]; p.isViewer(first.id) {
			p.Relay.Receive(now, first.arrived, first.id, first.data)
		}
	}
	return p.Relay.Advance(now)
}

// probedShell tells the probe of the sessions that the relay ends itself.
type probedShell struct {
	session.Shell
	probe *probe
}

func (s probedShell) Close(id session.ID) {
	s.probe.viewers.Delete(id)
	s.Shell.Close(id)
}
