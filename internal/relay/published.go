package relay

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// published is all that a loop which runs apart may read of the machine. It is as of the end of the last Control.
type published struct {
	atomic.Pointer[bulletin]
	stale bool // its maps are
}

// bulletin never changes once it is published.
type bulletin struct {
	outlook
	neighbours map[session.Address]*neighbour // of which a loop may read only the word
	zones      map[session.Address]placement.Zone
	distances  map[string]time.Duration // to each region
}

type outlook struct {
	noRefuge, isolated bool
	claimed            int
}

func (m *machine) outlook(now units.Instant) outlook {
	return outlook{m.reach.noRefuge(), m.cluster.Isolated(now), m.claimed}
}

func (p *published) update(now units.Instant, m *machine) {
	last, outlook := p.Load(), m.outlook(now)
	if last.outlook == outlook && !p.stale {
		return
	}
	next := *last
	if next.outlook = outlook; p.stale {
		next.neighbours, next.distances, next.zones = maps.Clone(m.neighbours), m.regions.least, map[session.Address]placement.Zone{}
		for _, peer := range m.Peers() {
			next.zones[peer] = m.cluster.LastLoad(peer).Zone
		}
	}
	p.stale = false
	p.Store(&next)
}

// outlookFrom is the machine's outlook, from any loop.
func (r *Relay) outlookFrom(now units.Instant) outlook {
	if r.apart() {
		return r.published.Load().outlook
	}
	return r.outlook(now)
}

// noted is what other loops may read, in Control, of one that goes on running. It is as of that one's last Control.
type noted struct {
	at, wokeAt units.Instant
	behind     bool
	stalls     int64
}

// lastNoted returns how the loop is, to any loop's Control.
func (r *Relay) lastNoted() noted {
	if r.apart() {
		return r.noted
	}
	return noted{r.lag.now, r.lag.wokeAt, r.lag.behind(), r.counts.Stalls}
}

// noteForOthers begins a Control. It also finds a pause of the whole process, which the first loop has timers enough to measure.
func (r *Relay) noteForOthers(now units.Instant) {
	if !r.several {
		r.noted = r.lastNoted()
		r.noted.at = now
		return
	}
	l, first := &r.lag, r.first()
	if r != first && now.Sub(first.noted.at) > goneAfter {
		first.noted.wokeAt = now
	} else if r == first && l.due != units.Never && now.Sub(l.due) > goneAfter {
		r.noteLag(now, now)
	}
	r.noted = noted{now, max(l.wokeAt, r.noted.wokeAt), l.behind(), r.counts.Stalls}
}

// wokeAt returns when the relay last woke from a pause, to any loop's Control.
func (m *machine) wokeAt() units.Instant {
	if first := m.first(); first.apart() {
		return first.noted.wokeAt
	}
	return m.first().lag.wokeAt
}
