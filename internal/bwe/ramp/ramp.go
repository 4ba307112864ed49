// Package ramp measures a viewer's fair share of a bottleneck that others are behind too.
//
// Each of 400 viewers in an office, probing alone, finds a fast and idle link. So
// they probe together. By the wall clock all of them pad to the same rate,
// which rises, and each stops when its queue begins to grow. That is progressive
// filling (Bertsekas and Gallager, Data Networks, §6.5.2) done by the network
// itself: the level at which a viewer stops is its max-min fair share, whoever the
// others are, and however their bottlenecks are nested.
//
//	Ramp → Sweep → Reading → Level, Policer
//
// A Sweep is one viewer's part in one Ramp, and ends in a Reading. Successive readings settle
// into a Level. Where TCP keeps the link full and no ramp can be read, Pulses stand in.
package ramp

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Period is the time from one ramp to the next. It fits no usual keyframe
	// interval, or the same keyframe would spoil the same reading every time.
	Period = 4730 * time.Millisecond
	// A ramp begins at lowest, under any base layer, and grows by a factor of e in
	// each timeConstant. Past a link's limit it builds t²/2τ of queue: 30 ms after
	// 220 ms, and 65 ms by the time that a report of that has come back.
	Lowest       = 100 * units.Kbps
	timeConstant = 800 * time.Millisecond
)

// Clock is the wall clock, which all relays share.
type Clock interface {
	// Count returns how many periods have passed, and when the next begins.
	Count(now units.Instant, period time.Duration) (int64, units.Instant)
}

// Ramp is the rate that every viewer of every relay pads to, in one Period.
type Ramp struct {
	Number int64
	Began  units.Instant
}

func At(now units.Instant, c Clock) Ramp {
	number, next := c.Count(now, Period)
	return Ramp{number, next.Add(-Period)}
}

// Rate returns the ramp's rate at a time.
func (r Ramp) Rate(at units.Instant) units.Bitrate {
	return Lowest.Times(math.Exp(at.Sub(r.Began).Seconds() / timeConstant.Seconds()))
}

// Reaches returns when the ramp has a rate.
func (r Ramp) Reaches(rate units.Bitrate) units.Instant {
	return r.Began.Add(time.Duration(math.Log(float64(max(rate, Lowest))/float64(Lowest)) * float64(timeConstant)))
}

// Times returns a ramp that is always so many times faster.
func (r Ramp) Times(factor float64) Ramp {
	return Ramp{r.Number, r.Began.Add(-time.Duration(math.Log(factor) * float64(timeConstant)))}
}

// Builds returns about how long a link must have been full for a ramp to have built so much queue.
func Builds(queue time.Duration) time.Duration {
	return time.Duration(math.Sqrt(2 * float64(timeConstant) * float64(queue)))
}

// Backlog returns the queueing delay, in seconds, on a link that a ramp filled so long ago.
func Backlog(since float64) float64 {
	u := max(since, 0) / timeConstant.Seconds()
	return timeConstant.Seconds() * u * u * (1.0/2 + u*(1.0/6+u/24)) // τ(eᵘ - 1 - u)
}
