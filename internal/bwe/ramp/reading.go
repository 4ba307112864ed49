package ramp

import (
	"cmp"
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// Delays are averaged over a step, and so many steps are kept.
	Step, steps = 20 * time.Millisecond, 40
	// filled is the rise in delay at which a viewer stops padding, and telling the least that
	// counts when a ramp has ended by itself. To each are added so many deviations of the link's noise.
	FullQueue, LeastQueue, Deviations = 20 * time.Millisecond, 5 * time.Millisecond, 4
	// followed is for how much longer its packets still tell of the ramp: no
	// neighbour can have heard of the rise, and stopped, any sooner.
	followed = 40 * time.Millisecond
	// The drops of a link that overflows are counted for so long, and nobody stops padding until a little after that.
	counted = 100 * time.Millisecond
)

// Reading is what one ramp showed one viewer. The zero Reading showed nothing.
type Reading struct {
	// Level is the rate at which the link was Full, or else one at which it was not yet.
	Level units.Bitrate
	Full  bool
	// Standing says that it had a queue, or was dropping packets, before the ramp began, and so no level can be told.
	Standing bool
	// Passed is the share of that rate which got through, if the link then dropped the rest.
	// A policer does, but only once its bucket is empty, which is well past its own rate.
	Passed  float64
	Dropped bool
}

// Rate returns what the link was carrying at the Level.
func (r Reading) Rate() units.Bitrate {
	if r.Passed == 0 {
		return r.Level
	}
	return r.Level.Times(min(r.Passed, 1))
}

// point is the mean delay of the packets of one step, in seconds from the ramp's beginning.
type point struct {
	at, delay float64
	sent      units.Bytes // in the ramp so far
}

// trace follows a viewer's delay through one ramp, and finds where it began to grow.
type trace struct {
	Ramp   Ramp
	points []point // a ring of up to so many steps, kept apart since most reports never touch it
	n      int
	sum    point // of the step in hand
	count  float64
	opened units.Instant
	// shed is the queue that the link would have, had it kept what it dropped.
	shed time.Duration

	drops drops

	last  units.Instant // when the newest packet was sent
	risen units.Instant // and the first that showed the link full
	// broken says that TCP has lost a packet, after which delays say nothing of the link.
	broken bool
}

// anew returns an empty trace of a ramp, in this one's memory.
func (t *trace) anew(r Ramp) trace { return trace{Ramp: r, points: t.points[:0]} }

// add takes a packet that was sent with the ramp, or with video that is faster.
func (t *trace) add(s *path.Sample, video units.Bitrate, g *path.Gauge) {
	if s.At < t.last {
		return
	}
	if s.Dropped && t.queued(g) {
		// All behind it are a round trip late too. Taken for queue, that step would put the link's rate at half what it is.
		t.close(g)
		t.risen, t.broken = cmp.Or(t.risen, t.last), true
		return
	}
	if t.last = s.At; s.At.Sub(t.opened) >= Step {
		t.close(g)
		t.opened = s.At
	}
	t.sum.sent += units.Bytes(s.Size)
	switch {
	case s.Doubtful:
	case s.Lost:
		t.drop(s, max(video, t.Ramp.Rate(s.At)), g)
	default:
		t.drops.arrived(s, t.risen != 0)
		t.sum.at += s.At.Sub(t.Ramp.Began).Seconds()
		t.sum.delay += (s.Queue + t.shed).Seconds()
		t.count++
	}
}

func (t *trace) drop(s *path.Sample, rate units.Bitrate, g *path.Gauge) {
	t.drops.lost(s)
	if t.queued(g) {
		t.shed += min(rate.TimeFor(units.Bytes(s.Size)), Step/2)
	}
	if t.risen == 0 && t.drops.overflowing(g) {
		t.risen = max(s.At, t.drops.since.Add(counted-followed))
	}
}

// queued reports whether the newest step met a queue that CoDel would act on.
func (t *trace) queued(g *path.Gauge) bool {
	return t.n > 0 && t.back(0).delay > t.floor()+(5*time.Millisecond+2*g.Noise).Seconds()
}

func (t *trace) close(g *path.Gauge) {
	if t.count == 0 {
		return
	}
	if len(t.points) < steps {
		t.points = append(t.points, point{})
	}
	t.points[t.n%steps] = point{t.sum.at / t.count, t.sum.delay / t.count, t.sum.sent}
	t.n, t.sum, t.count = t.n+1, point{sent: t.sum.sent}, 0
	floor := t.floor()
	if t.n > 5 && t.risen == 0 && t.standing(g) {
		t.risen = t.last
	}
	if rise := (FullQueue + Deviations*g.Noise).Seconds(); t.risen == 0 && t.n > 2 && t.back(0).delay > t.back(1).delay &&
		t.back(0).delay > floor+rise && t.back(1).delay > floor+rise/2 {
		t.risen = t.last
	}
}

// back returns the point so many before the newest.
func (t *trace) back(i int) point { return t.points[(t.n-1-i)%steps] }

func (t *trace) floor() float64 {
	least := math.Inf(1)
	for _, p := range t.points {
		least = min(least, p.delay)
	}
	return least
}

// standing reports whether the queue has never been near empty. One that is full is flat too.
func (t *trace) standing(g *path.Gauge) bool {
	return t.floor() > (2*FullQueue + Deviations*g.Noise).Seconds()
}

// burst reports whether the viewer's own video has just been well above its rate, as a keyframe is.
func (t *trace) burst(video units.Bitrate) bool {
	const looked, well = 12, 1.12
	from, to := t.back(min(looked, t.n-1)), t.back(0)
	return to.sent-from.sent > video.In(time.Duration(well*(to.at-from.at)*float64(time.Second)))
}

// complete reports whether a rise has been followed for as long as it means anything.
func (t *trace) complete() bool {
	return t.broken || t.risen != 0 && t.last.Sub(t.risen) >= followed
}

// read returns what the trace shows.
func (t *trace) read(g *path.Gauge) Reading {
	if t.n < 3 {
		return Reading{}
	}
	if t.risen != 0 && t.drops.overflowing(g) && !t.queued(g) && !t.standing(g) {
		onset := t.Ramp.Rate(t.drops.since)
		return Reading{Level: onset, Full: true, Passed: float64(t.drops.passed.Over(min(t.last.Sub(t.drops.since), counted))+1) / float64(onset)}
	}
	if t.standing(g) {
		return Reading{Standing: true}
	}
	calm, floor := 0, t.floor()+(2*time.Millisecond+2*g.Noise).Seconds()
	for t.back(calm).delay > floor {
		calm++
	}
	rate := func(at float64) units.Bitrate {
		return t.Ramp.Rate(t.Ramp.Began.Add(time.Duration(at * float64(time.Second))))
	}
	if rise := t.back(0).delay - t.floor(); calm >= 2 && rise > (LeastQueue+Deviations*g.Noise).Seconds() {
		if onset, scatter := t.fit(min(calm+12, t.n, steps), g.Noise); scatter < (time.Millisecond+g.Noise).Seconds()+rise/10 {
			return Reading{Level: rate(onset), Full: true}
		}
	}
	return Reading{Level: rate(t.back(calm).at - Builds(time.Millisecond+2*g.Noise).Seconds())}
}
