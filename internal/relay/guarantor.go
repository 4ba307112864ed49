package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/agenda"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// drift is more than two clocks can part by within a lease.
	drift = 5 * time.Millisecond
	// longestWait bounds how long one viewer can keep a neighbour from its credit.
	longestWait = 2 * time.Second
)

// guarantor is the far end of a neighbour's session. It vouches that none of
// that relay's viewers is about to be started here (see control.Bond).
type guarantor struct {
	agenda.Task
	r      *Relay
	id     session.ID
	bond   control.Bond
	heard  units.Instant
	since  units.Instant // when it opened
	intake intake

	vouched  units.Instant // until
	withheld units.Instant // until
}

func newGuarantor(r *Relay, id session.ID) *guarantor {
	g := &guarantor{r: r, id: id}
	g.Run, g.Note = r.guarded(&g.id, g.advance), ownLoop
	for g.bond == 0 || r.guarantors[g.bond] != nil {
		g.bond = control.Bond(r.config.Rand.Uint32())
	}
	r.guarantors[g.bond] = g
	return g
}

// callIn returns when a viewer may be started whose last relay could otherwise
// send for wait more. If it names a Bond of ours, that is no longer vouched for.
func (m *machine) callIn(now units.Instant, bond control.Bond, wait time.Duration) units.Instant {
	over := now.Add(wait)
	g := m.guarantors[bond]
	if g == nil || wait > longestWait {
		return over
	}
	g.withheld = max(g.withheld, over.Add(drift))
	return min(over, max(g.vouched, over.Add(-control.Credit)))
}

func (g *guarantor) opened(now units.Instant, _ session.Terms) {
	g.heard, g.since = now, now
	g.r.agenda.Run(now, &g.Task)
}

func (g *guarantor) receive(now, _ units.Instant, datagram []byte) {
	if g.heard = now; !g.r.reach.connected && g.bothWays(now) {
		g.r.reach.heard = now // the far end's dial has got through, and ours soon will
	}
	switch kind, body, _ := control.Parse(datagram); kind {
	case control.KindPing:
		ping, err := control.ParsePing(body)
		if err != nil {
			g.r.counts.BadMessages++
			return
		}
		pong := control.Pong{Echo: ping.Sent, Bond: g.bond}
		if now < g.withheld {
			pong.Why = control.NoLease
		} else if ping.Lease > 0 {
			pong.Epoch, g.vouched = 1, max(g.vouched, now.Add(ping.Lease+drift))
		}
		if g.r.draining() {
			pong.Why = control.NoLease // old pledges are honoured, but a new one might outlast the relay
		}
		g.r.pong(now, g.id, pong)
	case control.KindRelease:
		if release, ok := decode[control.Release](g.r, body); ok {
			g.r.released(now, release)
		}
	}
}

// bothWays reports whether a Ping shows that the far end hears us, though our own sessions have all ended.
// A cut that is only outward lets in those of an older session, until that gives up too.
func (g *guarantor) bothWays(now units.Instant) bool {
	last := g.r.reach.connectedAt
	return g.since > last || now.Sub(last) > pullTimeout/2
}

func (g *guarantor) advance(now units.Instant) units.Instant {
	deadline := g.heard.Add(pullTimeout)
	if now >= deadline {
		g.r.close(now, g.id)
	}
	return deadline
}

func (g *guarantor) ended(units.Instant) {
	g.r.agenda.End(&g.Task)
	delete(g.r.guarantors, g.bond)
}
