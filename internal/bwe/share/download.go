package share

import (
	"cmp"
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

const (
	// A layer that pulses allowed and GCC took away is not tried again for so long.
	barred = 8 * ramp.Period
	// pulseError is the factor by which pulses may read a share too low.
	pulseError = 1.4
)

// download is what a member knows of TCP in its crowd's queue. A ramp then reads only what
// TCP happens to leave, so the member leaves its group's sums, and goes by pulses.
type download struct {
	running bool
	pulses  ramp.Pulses
	// ceiling is the fair share as ramps had it before the download began, or zero.
	ceiling units.Bitrate
	// climbed is when a layer was last taken by pulses, and barredUntil when another may be.
	climbed, barredUntil units.Instant
}

// worthPulsing reports whether something seems to keep the link full.
func (d *download) worthPulsing(now units.Instant, g *path.Gauge) bool {
	return g.Standing > ramp.FullQueue || g.Tide.Running || d.pulses.Known(now)
}

// demote says that GCC has taken a layer away.
func (d *download) demote(now units.Instant) {
	if now.Sub(d.climbed) < ramp.PulsesLast {
		d.barredUntil = now.Add(barred)
	}
}

// noticeDownload tells TCP from a crowd that all but fills its link, where ramps read the same again and again.
func (m *Member) noticeDownload(now units.Instant, g *path.Gauge) {
	d := &m.download
	repeatable := m.level.Sure() && m.last.Full && ramp.Near(m.last.Level, m.level.Rate) && m.last.Level > m.last.video
	d.running = d.pulses.Known(now) && (d.running || g.Tide.Running || m.last.Standing) && !repeatable && !m.overrun()
	if m.allotted() && m.agreed && m.group.link.Capacity.Sure() {
		d.ceiling = m.group.share.Least
	}
}

// chooseBesideDownload climbs one layer at a time, so that TCP can give way.
func (m *Member) chooseBesideDownload(now units.Instant, g *path.Gauge, random *rand.Rand) {
	d := &m.download
	share := min(d.pulses.Share, cmp.Or(d.ceiling, ramp.Unlimited))
	if l := m.within(share); l > m.fair && now >= d.barredUntil && (g.Tide.Running || m.last.Standing) {
		d.climbed = now
		m.move(now, m.needs.Above(m.fair), random)
	} else if l < m.fair && !m.fitsIn(m.fair, share.Times(pulseError)) {
		m.move(now, l, random)
	}
}
