package drill

import (
	"context"
	"slices"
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
	*relay.Relay
	endpoint *transport.Endpoint

	viewers map[session.ID]bool
	lag     time.Duration
	waiting []datagram
}

type datagram struct {
	arrived units.Instant
	id      session.ID
	data    []byte
}

func (p *probe) attach(shell session.Shell, build func(session.Shell) session.Server) {
	p.endpoint, p.viewers = shell.(*transport.Endpoint), map[session.ID]bool{}
	p.Relay = build(probedShell{shell, p}).(*relay.Relay)
}

// look reports false once the relay has stopped.
func (p *probe) look() (b bulletin, ok bool) {
	err := p.endpoint.Do(context.Background(), func(units.Instant) { b = bulletin{Ready: p.Ready(), Viewers: p.Viewers()} })
	return b, err == nil
}

func (p *probe) slow(more time.Duration) {
	_ = p.endpoint.Do(context.Background(), func(units.Instant) { p.lag = max(0, p.lag+more) })
}

func (p *probe) Admit(now units.Instant, id session.ID, request session.Request) *session.Refusal {
	refusal := p.Relay.Admit(now, id, request)
	if refusal == nil && request.Role == session.Watch {
		p.viewers[id] = true
	}
	return refusal
}

func (p *probe) Closed(now units.Instant, id session.ID, why session.Refusal) {
	delete(p.viewers, id)
	p.Relay.Closed(now, id, why)
}

func (p *probe) Receive(now, arrived units.Instant, id session.ID, data []byte) {
	switch {
	case p.lag == 0 && len(p.waiting) == 0, !p.viewers[id]:
		p.Relay.Receive(now, arrived, id, data)
	case len(p.waiting) < mostWaiting:
		p.waiting = append(p.waiting, datagram{arrived, id, slices.Clone(data)})
	}
}

func (p *probe) Advance(now units.Instant) units.Instant {
	for len(p.waiting) > 0 {
		first := p.waiting[0]
		if due := first.arrived.Add(p.lag); due > now {
			return min(due, p.Relay.Advance(now))
		}
		if p.waiting = p.waiting[1:]; p.viewers[first.id] {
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
	delete(s.probe.viewers, id)
	s.Shell.Close(id)
}
