package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A link that loses packets, batches them or jitters need only be sent a layer that fits within 80%
// of it. The rest is for repairs and for catching up. Parity takes all of that, and otherwise
// some is left as a margin for error.
const besideParity, besideRepairs = selector.Share/0.8 - 1, 0.045

// ladder is what each of the camera's layers needs of this viewer's link.
type ladder struct {
	needs    selector.Needs
	rates    [media.MaxLayers]movingRate
	overhead float64 // the room to leave beside each, as a share of it
}

func (p *Policy) measureLadder(now units.Instant, v *View) {
	switch {
	case p.estimate.Limiter == capacity.Policer: // its losses are our own probes', and it must be given all of its 85%
		p.overhead = 0
	case v.Reserved != 0:
		p.overhead = besideParity
	case !p.lag.holds(now): // catching up makes any link look rough
		p.overhead = besideRepairs * roughness(v.Gauge)
	}
	standing := max(0, v.Gauge.Standing-v.Gauge.Margin())
	for l, rung := range v.Ladder {
		rung.Rate = p.rates[l].follow(now, &rung)
		room := v.KeyframeRoom[l] - standing
		if p.burstRate().In(room) > rung.Keyframe*21/20 {
			room = media.Deadline * 10 // a keyframe is a burst, so the rate that bursts are served at is proof enough
		}
		p.needs[l] = selector.NeedOf(&rung, p.overhead, room)
	}
}

// movingRate is what a layer took when it last left none unused. A still scene shows nothing new of the rate that it will move at.
type movingRate struct {
	rate units.Bitrate
	at   units.Instant
	sure bool // some reading that it took was good
}

// follow takes a reading, and returns the rate to plan for. A layer's first readings are mostly of its keyframe,
// so they lapse unless later ones bear them out. An encoder that keeps under its declared rate would never replace them.
func (m *movingRate) follow(now units.Instant, rung *media.Rung) units.Bitrate {
	const mostDoubt, roughFor = 0.05, 3 * time.Second
	lapsed := !m.sure && now.Sub(m.at) > roughFor && m.rate > rung.Rate.Times(1+mostDoubt)
	if rung.Unused == 0 || rung.Rate >= m.rate || lapsed {
		m.rate, m.at, m.sure = rung.Rate, now, m.sure || rung.Rate > 0 && rung.Doubt <= mostDoubt
	}
	return m.rate
}

// roughness returns 0 for a smooth link, and 1 for one that loses packets or jitters.
// Batches count only by their noise: the packets that a little jitter holds up arrive together too.
func roughness(g *path.Gauge) float64 {
	const lossy, jittery = 0.002, 6 * time.Millisecond
	if g.Loss.Seen() > lossy {
		return 1
	}
	return min(max(float64(g.Noise-jittery)/float64(jittery/3), 0), 1)
}

// burstRate returns the rate at which the link serves a keyframe, or zero if that is not known.
func (p *Policy) burstRate() units.Bitrate {
	if e := &p.estimate; e.Limited {
		return max(e.Likely, p.share.Whole/2)
	}
	return p.share.Whole / 2 // the neighbours go on sending
}
