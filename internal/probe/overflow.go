package probe

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

// overflow finds where a train began to be dropped, and how much got through
// from there on.
//
// At each drop the policer's bucket is empty, or the queue full. So between two
// drops the link passed exactly its rate, to within one packet.
type overflow struct {
	// score is a cumulative sum that losses raise and arrivals wear down. When
	// it is back at zero the losses so far were chance, and the count restarts.
	score              float64
	began              units.Instant // the first loss
	from, to           units.Instant // the first that counts, and the latest
	passed, since      units.Bytes   // between those two, and after the latest
	packets, runs      float64
	inRun, established bool
}

// chance is the share of losses under which they are forgotten as they come.
const chance = 0.06

// halfPacket is how far out the bytes between two drops are, as a rule.
const halfPacket = 600

// established is how many runs of losses show that the link is full.
const established = 6

func (o *overflow) add(s *path.Sample) {
	if s.Doubtful { // its loss may be the relay's doing, but if it arrived it took its tokens like any other
		if !s.Lost && o.from != 0 {
			o.since += units.Bytes(s.Size)
		}
		return
	}
	if !s.Lost {
		o.since += units.Bytes(s.Size)
		o.packets++
		o.inRun = false
		if o.score -= chance; o.score <= 0 {
			*o = overflow{}
		}
		return
	}
	if o.from == 0 {
		o.began, o.from = s.At, s.At
	}
	if !o.inRun {
		o.runs++
	}
	o.to, o.passed, o.since, o.inRun = s.At, o.passed+o.since, 0, true
	o.packets++
	// The first loss may have been chance, with the bucket far from empty.
	if o.score += 1 - chance; !o.established && o.runs >= established {
		o.established, o.from, o.passed = true, s.At, 0
	}
}

// rate returns what got through, or zero if the losses could be chance.
func (o *overflow) rate(loss *path.Loss) units.Bitrate {
	if !loss.Unusual(o.runs, o.packets) {
		return 0
	}
	return o.passed.Over(o.to.Sub(o.from))
}

// error returns the standard error of rate, as a share of it.
func (o *overflow) error() float64 { return halfPacket / max(1, float64(o.passed)) }

// spills pools overflows that were each too short to answer by.
type spills struct {
	passed units.Bytes
	took   time.Duration
	count  float64
}

// add returns the rate of all so far, and its standard error as a share of it.
func (s *spills) add(o *overflow) (units.Bitrate, float64) {
	*s = spills{s.passed + o.passed, s.took + o.to.Sub(o.from), s.count + 1}
	return s.passed.Over(s.took), halfPacket * math.Sqrt(s.count) / max(1, float64(s.passed))
}
