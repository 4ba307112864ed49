package upload

import (
	"cmp"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
)

// follow lets the target choose the layers of an uplink whose rate varies, downward too.
//
// Viewers move up with a new layer, and the one that they leave mostly rests. So a layer
// comes back once there is room for what was sent with it the last time.
func (g *governor) follow(now units.Instant, in *selector.Input, l *load) {
	was := g.carried()
	stay := &in.Needs[was-1].Stay.To
	sent := l.sent[was]
	if l.trims {
		g.allowance.follow(&g.estimate)
		sent = need{mean: l.span.thinnestSent[was].mean, least: l.span.leastToStay(was)}
	}
	if !g.rests(l) {
		*stay = sent.least.Times(selector.Share)
		g.flowed[was-1] = float64(sent.mean) / float64(l.needs[was].mean)
	}
	for i, share := range g.flowed {
		in.Needs[i].Climb.From = in.Needs[i].Climb.From.Times(cmp.Or(share, 1))
	}
	g.estimator.Backlog(l.backlog, l.spare)
	target := g.estimator.Target(now, *stay)
	if l.trims && l.wait > deepFade {
		target = min(target, g.estimate.Recent.Times(fadeShare))
	}
	in.Target = max(target, l.needs[1].mean) // the base is sent come what may
	in.Varying, in.Uplink, in.Rising = true, true, false
	if g.selector.Select(now, in, g.random); g.carried() > was {
		g.shortage = shortage{}
	} else if g.carried() < was {
		g.shortage.forgive()
	}
}
