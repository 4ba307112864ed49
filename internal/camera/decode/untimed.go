package decode

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Most MJPEG over HTTP has no timestamps, and nor have bare streams. ffmpeg counts the pictures of those that it reads, at 25 a second unless
// the stream says otherwise. While they come evenly at a usual rate they are counted at that, so that a stall shows as backlog. But a count
// proves nothing, since a camera may leave pictures out or slow down. So once it stops fitting, they are dated by their arrival.

const (
	AssumedRate = 25
	// A rate must hold for countedFor, and is sought for up to soughtFor.
	countedFor, SoughtFor = 3 * time.Second, 6 * time.Second
	// even is how far the quickest pictures of its seconds may differ.
	even = 10 * time.Millisecond
	// FastestRate is more than a live camera sends.
	FastestRate = 125
	// MisfitFor is how long a source may be behind its count without catching up.
	MisfitFor = 2 * time.Second
)

var usualRates = []float64{AssumedRate, 5, 6, 7.5, 8, 10, 12, 12.5, 15, 20, 24, 30, 50, 60}

// usualRate returns the rate at which the last of these pictures came, if it is a usual one.
func usualRate(pictures []Picture) (rate float64, ok bool) {
	end := pictures[len(pictures)-1].Arrived
	for _, rate := range usualRates {
		quickest := slices.Repeat([]time.Duration{math.MaxInt64}, int(countedFor/time.Second))
		for n, p := range pictures {
			if ago := end.Sub(p.Arrived); ago < countedFor {
				quickest[ago/time.Second] = min(quickest[ago/time.Second], -ago-time.Duration(float64(n)*float64(time.Second)/rate))
			}
		}
		if slices.Max(quickest)-even <= slices.Min(quickest) {
			return rate, true
		}
	}
	return AssumedRate, false
}

// count reads on until the source's rate is known, and stamps its pictures by that. If it is uneven, no usual rate is sought.
func (d *Decoder) count(first []Picture, uneven bool) (_ []Picture, rate float64, err error) {
	began, before, ok := first[len(first)-1].Arrived, len(first), false
	wait, longest := countedFor, SoughtFor
	if uneven {
		wait, longest = time.Second, time.Second
	}
	for ; wait <= longest && !ok; wait += time.Second {
		for time.Since(began) < wait && len(first) < MostSettling || len(first) == before {
			p, err := d.Next()
			if err != nil {
				return nil, 0, err
			}
			p.Pixels = nil
			first = append(first, p)
		}
		if !uneven {
			rate, ok = usualRate(first)
		}
	}
	if d.Counter = (Counter{}); ok {
		d.Counter.CountAt(rate)
	} else if rate = float64(len(first)-before) / time.Since(began).Seconds(); rate > FastestRate {
		rate = AssumedRate
		d.Counter.CountAt(rate)
	} else {
		d.Counter.ByArrival = true
	}
	for i := range first {
		d.Counter.Restamp(&first[i])
	}
	return first, rate, nil
}

// Counter stamps the pictures of a source that has no timestamps. At first it leaves ffmpeg's as they are.
type Counter struct {
	Interval  time.Duration // at which they are counted
	ByArrival bool
	recount   recount

	theirs, ours   time.Duration // the last picture's stamps
	arrived        time.Time
	Step, MeanStep time.Duration // between arrivals
}

// CountAt has the next pictures counted at a rate.
func (c *Counter) CountAt(rate float64) {
	c.Interval, c.ByArrival, c.recount = time.Duration(float64(time.Second)/rate), false, recount{}
}

// Restamp takes each picture in turn.
func (c *Counter) Restamp(p *Picture) {
	step := cmp.Or(c.Interval, p.Stamp-c.theirs)
	if !c.arrived.IsZero() {
		c.Step = p.Arrived.Sub(c.arrived)
		if c.MeanStep += (c.Step - c.MeanStep) / 16; c.ByArrival {
			step, p.Waited = c.Step, c.Step
		}
	}
	c.theirs, c.ours, c.arrived = p.Stamp, c.ours+step, p.Arrived
	if p.Stamp = c.ours; c.ByArrival && c.recount.found(p.Arrived) && p.Busy == 0 {
		c.CountAt(c.recount.rate)
	}
}

// recount goes on seeking the rate of a source that showed none at first.
type recount struct {
	pictures []Picture // of the last moments
	checked  time.Time
	rate     float64
	since    time.Time // it has held
}

// found takes a picture's arrival, and reports whether a usual rate other than the assumed one has long held.
// It asks more than a connection's start does, since a thin link has all day to pass through such a rate.
func (r *recount) found(arrived time.Time) bool {
	const heldFor = 10 * time.Second
	r.pictures = append(r.pictures[max(0, len(r.pictures)-MostSettling):], Picture{Arrived: arrived})
	if arrived.Sub(r.checked) < time.Second {
		return false
	}
	r.pictures = slices.DeleteFunc(r.pictures, func(p Picture) bool { return arrived.Sub(p.Arrived) > countedFor })
	rate, _ := usualRate(r.pictures)
	if r.checked = arrived; rate != r.rate {
		r.rate, r.since = rate, arrived
	}
	return rate != AssumedRate && arrived.Sub(r.since) >= heldFor
}

// KnownInterval returns one at which the source has been seen, or says, that it takes pictures, or 0.
func (c *Counter) KnownInterval(stated time.Duration) time.Duration {
	if c.Interval > 0 || c.ByArrival {
		return c.Interval
	}
	return stated
}

// IsUsualRate reports whether a camera may have taken so many pictures in about so long.
func IsUsualRate(pictures int, took, within time.Duration) bool {
	return slices.ContainsFunc(usualRates, func(rate float64) bool {
		return math.Abs(float64(pictures)/rate-took.Seconds()) < min(within, took/8).Seconds()
	})
}
