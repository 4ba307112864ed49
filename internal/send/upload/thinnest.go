package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A layer that can be trimmed is shed, and comes back, by the same rules as any other. But once the uplink
// has shown a limit, those rules go by the layer at its thinnest: at the rate of the one below it.

const (
	// The base layer cannot give way in a fade. So on a link that varies, a layer
	// stays only with room for basesToStay times the base, and comes back with room for basesToClimb.
	basesToStay, basesToClimb = 3.4, 5
	// Once packets wait for deepFade in spite of the trim, the target is at most fadeShare of the link's recent rate.
	deepFade, fadeShare = 100 * time.Millisecond, 0.8
)

// span is the range of a load whose layers can be trimmed.
type span struct {
	full, fullSent         needs // its needs and sent, with no layer trimmed
	thinnest, thinnestSent needs // and with the highest of so many at its thinnest
}

// rungs returns what the selector is to know of a load, whose needs it may thin.
func (g *governor) rungs(l *load) selector.Needs {
	if !l.trims || g.allowance.capacity == 0 {
		return rungsOf(l)
	}
	l.needs = l.span.full
	full := rungsOf(l)
	l.needs = l.span.thinnest
	rungs := rungsOf(l)
	for i := 1; i < media.MaxLayers; i++ {
		climb := &rungs[i].Climb
		from := climb.From.Times(worthRising / trimFill / climbFrom)
		if g.allowance.varying {
			from = max(climb.From, rungs[media.Base].Climb.From.Times(basesToClimb))
		} else if g.others.queued || g.estimate.Elastic { // what a probe finds there may have been taken from TCP
			from = unbounded
		}
		from = min(from, full[i].Climb.From)
		*climb = selector.Band{From: from, To: from.Times(climbTo / climbFrom)}
	}
	return rungs
}

// leastToStay returns what so many layers need of a link that varies, with the highest at its thinnest.
func (s *span) leastToStay(layers int) units.Bitrate {
	if layers == 1 {
		return s.thinnestSent[1].least
	}
	return max(s.thinnestSent[layers].least, min(s.full[1].mean.Times(basesToStay), s.fullSent[layers].mean))
}

// tooThin reports whether a steady link's allowance, which it returns, leaves the highest layer under its thinnest.
// One that rests must have room beside all those below it.
func (g *governor) tooThin(l *load) (allowed units.Bitrate, thin bool) {
	n := g.carried()
	full, thinnest := l.span.fullSent[n], l.span.thinnestSent[n]
	if g.rests(l) {
		full, thinnest = l.span.full[n], l.span.thinnest[n]
	}
	allowed = g.allowance.rate(full.mean, 0)
	return allowed, allowed < thinnest.mean && l.needs[n].mean > l.needs[1].mean
}

// trim is the governor's part on a steady link whose layers can be trimmed. If the link is short, it has delivered so much.
// It reports whether it has trimmed or shed a layer, which settles the matter.
func (g *governor) trim(now units.Instant, in *selector.Input, f *flight, l *load, delivered units.Bitrate, short, harmless bool) bool {
	a := &g.allowance
	// An overloaded queue that others share delivers most of whatever it is sent, so a trim would take many steps to mend it.
	shared := f.queue > 0 && f.bottleneck.floor() > delivered.Times(stillRoomy)
	trimmed := !a.covers(l.span.fullSent[g.carried()].mean)
	inVain := a.justLowered(now) || trimmed && !harmless
	mustShed := short && (shared || inVain)
	switch {
	case g.besideTCP(): // it would take up what a trim left
		*a = allowance{}
		return false
	case mustShed:
		a.lower(now, delivered/2)
	case short:
		a.lower(now, delivered)
		g.shortage.forgive()
		f.Gauge.Loss.Forget(now)
	case a.capacity == 0 && g.lacksReserve(now, f, l):
		a.lower(now, min(g.estimate.High, f.bottleneck.ceiling()))
	default:
		a.raise(now, g.estimate.Low, l.span.full[media.MaxLayers].mean)
	}
	*in.Needs, in.Rising = g.rungs(l), in.Rising || a.holds(now)
	allowed, thin := g.tooThin(l)
	if thin || mustShed {
		in.Target = allowed.Times(selector.Share)
		g.shed(now, in, f, harmless)
	}
	return short || thin
}
