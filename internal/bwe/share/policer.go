package share

import (
	"math"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A link that has dropped one packet in overflowEvery, in leastRuns runs, is overflowing.
	overflowEvery, leastRuns = 8, 3
	// So is one that has dropped a third of them, and more than a radio would in one burst.
	longestBurst = 10
)

// drops is a stretch of a ramp in which packets have been lost close together.
type drops struct {
	since                 units.Instant
	passed                units.Bytes
	packets, losses, runs float64
	inRun                 bool
	debt                  int // how many more packets must arrive before it is forgotten
}

func (d *drops) lost(s *path.Sample) {
	if d.runs == 0 {
		*d = drops{since: s.At}
	}
	if !d.inRun {
		d.runs++
	}
	d.packets, d.losses, d.inRun, d.debt = d.packets+1, d.losses+1, true, min(d.debt+overflowEvery, 3*overflowEvery)
}

// arrived takes a packet that got through. Once the ramp is being stopped, nothing is forgotten.
func (d *drops) arrived(s *path.Sample, stopping bool) {
	d.packets, d.passed, d.inRun, d.debt = d.packets+1, d.passed+units.Bytes(s.Size), false, d.debt-1
	if d.debt <= 0 && !stopping {
		*d = drops{}
	}
}

func (d *drops) overflowing(g *path.Gauge) bool {
	return d.runs >= leastRuns && g.Loss.Unusual(d.runs, d.packets) || d.losses >= longestBurst && 3*d.losses > d.packets
}

// policer is what ramps have shown of a link that drops what is over its rate. The zero policer is none.
//
// Its bucket lets a ramp run far past that rate, and by the same factor every time.
// When the drops begin is plain to see. The factor shows only in the few packets that follow,
// so it is averaged over ramps, and over the members of a group.
type policer struct {
	passed   float64 // the mean of the readings'
	readings float64
	signs    int // less the readings that found a queue
}

const (
	// passedError is the standard error of one reading, of about 25 packets, as a share of it.
	passedError = 0.3
	// mostReadings keeps the mean moving, should the bucket change.
	mostReadings, mostSigns = 200, 3
)

// take adds the mean of so many readings of a full link, if they were of drops.
func (p *policer) take(passed float64, readings int, dropped bool) {
	if !dropped {
		if p.signs--; p.signs <= 0 {
			*p = policer{}
		}
		return
	}
	n := float64(readings)
	p.signs, p.readings = min(p.signs+1, mostSigns), min(p.readings+n, max(mostReadings, n))
	p.passed += (min(passed, 1) - p.passed) * n / p.readings
}

func (p *policer) found() bool { return p.signs > 0 }

// bounds returns the least and the most of a ramp's level that the link is likely to carry for good.
func (p *policer) bounds() (least, most float64) {
	if !p.found() {
		return 1, 1
	}
	doubt := passedError / math.Sqrt(p.readings)
	return p.passed * (1 - doubt/2), p.passed * (1 + doubt)
}
