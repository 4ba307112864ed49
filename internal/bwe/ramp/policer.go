package ramp

import (
	"math"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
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
	if d.packets, d.inRun, d.debt = d.packets+1, false, d.debt-1; s.At.Sub(d.since) < counted {
		d.passed += units.Bytes(s.Size)
	}
	if d.debt <= 0 && !stopping {
		*d = drops{}
	}
}

func (d *drops) overflowing(g *path.Gauge) bool {
	return d.runs >= leastRuns && g.Loss.Unusual(d.runs, d.packets) || d.losses >= longestBurst && 3*d.losses > d.packets
}

// Policer is what ramps have shown one viewer of a link that drops what is over its rate. The zero policer is none.
//
// Its bucket lets a ramp run far past that rate, which shows only in the few packets
// that follow. A group adds those up at once. A viewer by itself must average over ramps.
type Policer struct {
	Rate     units.Bitrate // the mean of what got through
	onset    units.Bitrate // and of where the drops began
	readings float64
	signs    int // less the readings that found a queue
}

const (
	// passedError is the standard error of one reading in a crowd, of about 25 packets, as a share of it.
	passedError = 0.3
	// mostReadings keeps the mean moving, should the rate change.
	mostReadings, mostSigns = 12, 3
	// A rate that has been scaled is as good as grownReadings.
	grownReadings = 6
)

// Take adds a reading of a full link.
func (p *Policer) Take(r Reading) {
	if r.Passed == 0 {
		if p.signs--; p.signs <= 0 {
			*p = Policer{}
		}
		return
	}
	p.signs, p.readings = min(p.signs+1, mostSigns), min(p.readings+1, mostReadings)
	p.Rate += (r.Level.Times(min(r.Passed, 1)) - p.Rate).Times(1 / p.readings)
	p.onset += (r.Level - p.onset).Times(1 / p.readings)
}

// RateAt returns the rate that goes with drops that begin at a level.
func (p *Policer) RateAt(level units.Bitrate) units.Bitrate {
	return p.Rate.Times(float64(level) / float64(max(p.onset, 1)))
}

// Grow takes a level that two ramps in a row have reached. If that is well past where the drops used to begin, which is read
// far better than the rate, the rate has grown as much. The mean would take minutes to show it.
func (p *Policer) Grow(level units.Bitrate) {
	if p.Found() && level > p.onset.Times(WideMargin*WideMargin) {
		p.Rate, p.onset, p.readings = p.RateAt(level), level, min(p.readings, grownReadings)
	}
}

// Found reports whether there is one.
func (p *Policer) Found() bool { return p.signs > 0 }

// Bounds returns what a link is likely to carry for good, if ramps find it full at a level.
func (p *Policer) Bounds(level units.Bitrate) Span {
	if !p.Found() {
		return Span{level, level}
	}
	doubt := passedError / math.Sqrt(p.readings)
	return Span{p.Rate.Times(1 - doubt/2), p.Rate.Times(1 + doubt)}
}

// Span is a rate that is known to lie between two.
type Span struct{ Least, Most units.Bitrate }

// Times scales both.
func (s Span) Times(factor float64) Span { return Span{s.Least.Times(factor), s.Most.Times(factor)} }
