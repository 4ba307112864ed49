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
	// A move within answers of a plea is put down to it.
	answers = time.Second
)

type pleas struct {
	pleadedAt units.Instant
	restUntil units.Instant
	rest      time.Duration
}

// passPlea gives the active relay its standby's plea.
func (p *Publisher) passPlea(now units.Instant, from *failover.Line, body []byte) {
	var plea control.Plea
	active := p.lines.Active
	if active == nil || from != p.lines.Standby() || now < p.restUntil || json.Unmarshal(body, &plea) != nil {
		return
	}
	p.pleadedAt = now
	p.shell.Send(active.Session, control.AppendJSON(nil, control.KindPlea, plea), nil)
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
