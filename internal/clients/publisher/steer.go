package publisher

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

const (
	// After the line's Patience without a report the lines are probed, for up to doubtFor.
	doubtFor = 3 * time.Second
	// After probeFor of that the publisher moves, if its standby does better. It needs no
	// lease, since each frame goes to one relay only. It moves a little before
	// its viewers can, so that they find it there.
	probeFor = 250 * time.Millisecond
	// repairFor is how long the line left by a handover stays open.
	repairFor = 400 * time.Millisecond
	// restless is how long a handover waits for a good moment.
	restless = 2 * time.Second
)

// steer decides whether to leave the active line and which to take next. It
// returns when it must look again; the lines' own Pings wake it too.
func (p *Publisher) steer(now units.Instant) units.Instant {
	if now.Sub(p.partedAt) >= repairFor {
		p.closeParted()
	}
	fresh := p.lines.Spare(func(l *failover.Line) bool { return l.Fresh(now) })
	l := p.lines.Active
	if l == nil {
		if fresh != nil && !p.held {
			p.activate(now, fresh)
			p.start(now, p.sender(fresh.Session))
		}
		return units.Never
	}

	sender := p.sender(l.Session)
	if confirmed := sender.Confirmed(); confirmed != p.confirmed {
		p.confirmed, p.heardAt, p.deliveredAt = confirmed, now, max(p.deliveredAt, confirmed)
	}
	silent, quiet := now.Sub(p.heardAt), l.Patience()
	giveUp := quiet + probeFor
	p.lines.Doubt = silent >= quiet && silent < doubtFor || l.Route.Leaving
	p.scout(l.Route)
	if !l.Route.Leaving {
		p.welcomeAt = now
	}
	better := p.lines.Refuge(now)
	if better == nil && silent >= giveUp {
		better = p.lines.Better(now)
	}
	if better != nil {
		sender.Stop()
		p.lines.Shun(now, l.Relay)
		p.lines.Drop(l)
		p.activate(now, better)
		p.sender(better.Session).Start(now, p.epoch)
	} else if fresh != nil && p.parted == 0 && expects(l.Route, fresh) && (sender.AtRest(now) || now.Sub(p.welcomeAt) >= restless) {
		sender.Stop()
		p.lines.Shun(now, l.Relay)
		p.parted, p.partedAt = l.Session, now
		p.handedOver(now)
		p.activate(now, fresh)
		p.sender(fresh.Session).Continue(now, p.epoch)
	}
	if l.Route.Impaired && p.lines.Active != l {
		p.source.Reprieve(now)
	}
	for _, after := range [...]time.Duration{quiet, giveUp} {
		if at := p.heardAt.Add(after); at > now {
			return at
		}
	}
	return units.Never
}

// expects reports whether a relay that is leaving has had others start to pull
// from that line's relay, so that their viewers will not notice the move.
func expects(route control.Route, to *failover.Line) bool {
	return route.Leaving && len(route.Relays) > 0 && route.Relays[0] == to.Name()
}

func (p *Publisher) activate(now units.Instant, l *failover.Line) {
	if p.epoch > p.firstEpoch {
		p.failovers++
	}
	p.epoch++
	p.confirmed, p.heardAt = 0, now
	p.lines.Activate(l)
}

func (p *Publisher) closeParted() {
	if p.parted != 0 {
		p.shell.Close(p.parted)
		p.parted = 0
	}
}
