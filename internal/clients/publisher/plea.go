package publisher

import (
	"encoding/json"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A standby's relay that cannot pull the camera pleads for it. The active relay decides, but
// only the publisher sees every move. So it is here that a camera is kept from going to and fro.

const (
	// After a move that was pleaded for, pleas are ignored for twice as long each time.
	leastRest, mostRest = 5 * time.Second, 5 * time.Minute
	// A move that is followed by so long without a plea has left nobody behind. The next plea is then of a new cut.
	settledAfter = 2 * leastRest
	// A move within answers of a plea is put down to it.
	answers = time.Second
)

type pleas struct {
	heardAt   units.Instant
	pleadedAt units.Instant // when one was last passed on
	restUntil units.Instant
	rest      time.Duration
}

// passPlea gives the active relay its standby's plea.
func (p *Publisher) passPlea(now units.Instant, from *failover.Line, body []byte) {
	var plea control.Plea
	active := p.lines.Active
	if active == nil || from != p.lines.Standby() || json.Unmarshal(body, &plea) != nil {
		return
	}
	if plea.Standbys == control.Unlocated || p.heeds(now) {
		p.shell.Send(active.Session, control.AppendJSON(nil, control.KindPlea, plea), nil)
	}
}

// heeds notes a plea, and reports whether the camera has rested enough to follow it.
func (p *pleas) heeds(now units.Instant) bool {
	if now.Sub(p.heardAt) > settledAfter {
		p.rest, p.restUntil = 0, 0
	}
	if p.heardAt = now; now < p.restUntil {
		return false
	}
	p.pleadedAt = now
	return true
}

// handedOver notes a move that the relay asked for.
func (p *pleas) handedOver(now units.Instant) {
	if p.pleadedAt == 0 || now.Sub(p.pleadedAt) > answers {
		return
	}
	if now.Sub(p.restUntil) > 4*p.rest {
		p.rest = 0
	}
	p.rest = min(max(2*p.rest, leastRest), mostRest)
	p.restUntil = now.Add(p.rest)
}
