package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A ramp goes so far past an edge that a link which ends there would show this queue, or
	// at least empty the deepest bucket (Flach et al., SIGCOMM 2016).
	shallow, deep = 12 * time.Millisecond, 550 * time.Millisecond
	// Once the capacity is known a ramp ends by itself, with a gentle queue. Waiting to hear of that would double it.
	gentle = 40 * time.Millisecond
	// A policer whose rate is known has its bucket emptied again only by one ramp in so many.
	recheckPolicer = 4
	graze          = 1500 * time.Microsecond
	// A group has decided on its part in a ramp so long after the Period began, and all its relays have heard.
	briefing = 150 * time.Millisecond
)

// plan decides what part to take in a ramp that has just begun.
func (m *Member) plan(now units.Instant, r ramp, in *Input, random *rand.Rand) {
	if r.number == m.beat.number && m.beat != (ramp{}) {
		return
	}
	m.beat = r
	if m.ramps++; !m.company.known() {
		m.scout(now, r, in, random)
		return
	}
	video := m.needs[m.layer].Wire
	from, pads, until, queue := m.needs[m.needs.Highest(media.Base)].Wire, video, m.edge(m.cap), shallow+deviations*in.Gauge.Noise
	if now > r.reaches(from) || m.sitsOut(now) || !m.hasChoice() || !m.takesPart() {
		return
	}
	m.doing = part{number: r.number, video: video, weight: 1}

	if m.policer.found() || m.level.Full || m.fair < m.needs.Highest(m.cap) {
		queue = deep
	}
	if g := m.seat.group; g != nil && m.pooled() {
		m.doing.layer, m.doing.heads = m.padsFor(g.share.least), g.total.Census.Heads
		if weight := g.weigh(m.edge(m.doing.layer)); m.seat.bound() || !g.unproven() {
			m.doing.weight = weight
		}
		m.doing.held = m.doing.weight < 1 && g.holdsLight()
		until, queue = g.reach(r.number, max(until, g.total.Census.Highest), in.Gauge.Noise)
	}
	w := m.doing.weight
	if m.governed() {
		from = video
	}
	m.sweep.begin(r.times(w), video, max(from, min(video, from.Times(w))), pads, until.Times(w), queue)
	if m.doing.held {
		m.sweep.ceiling = m.edge(m.doing.layer)
	}
	m.pending, m.solo = true, false
}

// takesPart reports whether the member has a use for the newest ramp. Everybody takes
// part in every second one, and those whose share is in doubt in the rest.
func (m *Member) takesPart() bool {
	switch n := m.beat.number; {
	case m.governed():
		return n%2 == 0 || m.seat.group.total.Doubt && !m.seat.group.deaf
	case m.unsure(), m.short > 0 && m.fair > media.Base:
		return true
	case m.policer.found(): // each ramp costs video packets
		return n%4 == 0
	default:
		return n%2 == 0
	}
}

func (m *Member) unsure() bool { return !m.company.known() || !m.level.sure() || m.short > 0 }

// weigh returns how much faster than the ramp a member pads, for a layer with that edge.
//
// Members pad in proportion to their layers, so the ramp passes every edge at once, and
// before the link is full exactly if all are within 85%. The weights' mean is one, so
// the link is still full at the fair share, for the group and for any stranger behind it.
func (g *Group) weigh(edge units.Bitrate) float64 {
	if c := &g.total.Census; !g.deaf || g.unit == 0 {
		var all claim
		mixed := c.leftovers().Steps > 0
		for _, p := range c.Padding {
			all.add(p)
			mixed = mixed || (g.link.Quorate || !g.strays && g.total.Members < populous) && p.Steps > 0 && p.Steps < c.Heads
		}
		if g.unit = 0; mixed && all.Steps > 0 {
			g.unit = all.Rate / units.Bitrate(all.Steps)
		}
	}
	if g.unit == 0 || edge == 0 {
		return 1
	}
	return float64(edge) / float64(g.unit)
}

// weight returns the sum of the members' weights.
func (g *Group) weight() float64 {
	if g.unit == 0 || !g.deaf {
		return float64(g.total.Census.Heads)
	}
	return float64(g.total.Census.Taken) / float64(g.unit)
}

// reach returns where a ramp ends that would otherwise go on until it had built a queue at some rate.
func (g *Group) reach(number int64, until units.Bitrate, noise time.Duration) (units.Bitrate, time.Duration) {
	link, each := &g.link, 1/g.shares()
	known := min(until, link.Capacity.Rate.Times(each))
	g.bounded, g.held = true, g.holdsLight()
	switch spare := media.Deadline - g.total.Census.Late; {
	case g.obeysTold() && !g.holdsLight():
		return min(until, g.told.Times(each)), min(shallow+deviations*noise, spare/4)
	case link.Policed && link.Capacity.sure() && link.Missed == 0 && number%recheckPolicer != 0:
		return known, shallow
	case link.Policed && link.Capacity.sure() && link.Missed == 0:
		return link.Onset.Times(each), graze
	case spare < wakeDepth && link.Capacity.Full:
		return known, max(spare/4, shallow) * time.Duration(1+link.Missed/2)
	case link.Capacity.Full && link.Capacity.sure() && link.Missed == 0 && gentle<<link.Hidden < deep:
		return link.Capacity.Rate.Times(each), gentle << link.Hidden
	}
	if g.bounded = false; link.Quorate && !link.Capacity.Full && g.share.least >= until {
		return until, shallow + deviations*noise
	}
	return until, deep
}

// holdsLight reports whether the light members stop at their edges. Behind a fair queue they would squeeze the heavy ones.
func (g *Group) holdsLight() bool {
	return g.unit != 0 && g.link.Common <= 0 && !g.link.Policed
}
