package publisher

import (
	"encoding/json"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// hearOfRival answers a standby that has another publisher of this name, and passes its
// word to the active relay, whose nonce goes the other way. This publisher may be all that joins the two.
func (p *Publisher) hearOfRival(now units.Instant, from *failover.Line, body []byte) {
	var rival control.Contender
	active := p.lines.Active
	if active == nil || json.Unmarshal(body, &rival) != nil {
		return
	}
	if from == active {
		p.nonce = rival.Nonce
		return
	}
	if rival.Run != 0 {
		p.tellOf(active, rival)
	}
	// Video that reaches no relay must not keep the name from one whose video does.
	if p.deliveredAt != 0 {
		p.tellOf(from, control.Contender{
			Run: control.Run(p.source.Timeline()), SilentMs: now.Sub(p.deliveredAt).Milliseconds(), YieldsTo: p.source.Title.YieldsTo, Nonce: p.nonce,
		})
	}
}

func (p *Publisher) tellOf(l *failover.Line, c control.Contender) {
	p.shell.Send(l.Session, control.AppendJSON(nil, control.KindContender, c), nil)
}

// A keepsake is handed back once no relay has renewed it for keepsakeStale, and until keepsakeUseless.
const keepsakeStale, keepsakeUseless = 600 * time.Millisecond, time.Minute

func (p *Publisher) keep(now units.Instant, body []byte) {
	var keepsake control.Keepsake
	if json.Unmarshal(body, &keepsake) == nil {
		p.kept, p.keptAt = keepsake.Kept, now
	}
}

// handBack gives a relay the keepsake, if it may need it.
func (p *Publisher) handBack(now units.Instant, id session.ID) {
	if held := now.Sub(p.keptAt); p.kept != nil && held >= keepsakeStale && held < keepsakeUseless {
		p.shell.Send(id, control.AppendJSON(nil, control.KindKeepsake, control.Keepsake{Kept: p.kept, HeldMs: held.Milliseconds()}), nil)
	}
}
