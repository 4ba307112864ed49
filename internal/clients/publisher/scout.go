package publisher

import (
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay may send its publisher to look for a rival, on the first one or two relays of
// its Route. Left to itself that search would go on through the whole cluster, and
// on a thin uplink each handshake holds up the video.

type scouting struct {
	sentTo  session.Address // the first of the Route, while that asks for a search
	scouted bool
}

func (p *Publisher) scout(route control.Route) {
	var first session.Address
	if route.Adrift && len(route.Relays) > 0 {
		first = route.Relays[0]
	}
	if first != p.sentTo {
		p.scouting = scouting{sentTo: first}
	}
	p.lines.Scout = first != "" && !p.scouted
}

// endScouting ends the search if a line that has opened shows that it has got past the first relay.
func (p *Publisher) endScouting(l *failover.Line) {
	if p.lines.Scout && p.lines.Searching() && l.Name() != p.sentTo {
		p.scouted = true
	}
}
