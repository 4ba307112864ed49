// Package share gives the viewers behind one bottleneck their fair parts of it.
//
// Each of 400 viewers in an office, probing alone, finds a fast and idle link. So
// they probe together. On the wall clock's beat all of them pad to the same rate,
// which rises, and each stops when its queue begins to grow. That is progressive
// filling (Bertsekas and Gallager, Data Networks, §6.5.2) done by the network
// itself: the rate at which a viewer stops is its max-min fair share, whoever the
// others are, and however their bottlenecks are nested.
//
// A Member is one viewer's part in that, and needs no message from anybody. A Group
// is the members that have an address or a named site in common, on all relays. It
// pools their readings into one capacity, and hands out what fair shares leave over.
package share

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Period is the time from one ramp to the next. It fits no usual keyframe
	// interval, or the same keyframe would spoil the same reading every time.
	Period = 4730 * time.Millisecond
	// A ramp begins at lowest, under any base layer, and grows by a factor of e in
	// each timeConstant. Past a link's limit it builds t²/2τ of queue: 30 ms after
	// 220 ms, and 65 ms by the time that a report of that has come back.
	lowest       = 100 * units.Kbps
	timeConstant = 800 * time.Millisecond
)

// Clock is the wall clock, which all relays share.
type Clock interface {
	// Count returns how many periods have passed, and when the next begins.
	Count(now units.Instant, period time.Duration) (int64, units.Instant)
}

// ramp is the rate that every viewer of every relay pads to, in one Period.
type ramp struct {
	number int64
	began  units.Instant
}

func rampAt(now units.Instant, c Clock) ramp {
	number, next := c.Count(now, Period)
	return ramp{number, next.Add(-Period)}
}

// rate returns the ramp's rate at a time.
func (r ramp) rate(at units.Instant) units.Bitrate {
	return lowest.Times(math.Exp(at.Sub(r.began).Seconds() / timeConstant.Seconds()))
}

// reaches returns when the ramp has a rate.
func (r ramp) reaches(rate units.Bitrate) units.Instant {
	return r.began.Add(time.Duration(math.Log(float64(max(rate, lowest))/float64(lowest)) * float64(timeConstant)))
}

// times returns a ramp that is always so many times faster.
func (r ramp) times(factor float64) ramp {
	return ramp{r.number, r.began.Add(-time.Duration(math.Log(factor) * float64(timeConstant)))}
}

// builds returns about how long a link must have been full for a ramp to have built so much queue.
func builds(queue time.Duration) time.Duration {
	return time.Duration(math.Sqrt(2 * float64(timeConstant) * float64(queue)))
}

// backlog returns the queueing delay, in seconds, on a link that a ramp filled so long ago.
func backlog(since float64) float64 {
	u := max(since, 0) / timeConstant.Seconds()
	return timeConstant.Seconds() * u * u * (1.0/2 + u*(1.0/6+u/24)) // τ(eᵘ - 1 - u)
}
