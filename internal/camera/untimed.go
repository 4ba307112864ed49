package camera

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// Most MJPEG over HTTP has no timestamps, and nor have bare streams. ffmpeg counts the pictures of those that it reads, at 25 a second unless
// the stream says otherwise. While they come evenly at a usual rate they are counted at that, so that a stall shows as backlog. But a count
// proves nothing, since a camera may leave pictures out or slow down. So once it stops fitting, they are dated by their arrival.

const (
	assumedRate = 25
	// A rate must hold for countedFor, and is sought for up to soughtFor.
	countedFor, soughtFor = 3 * time.Second, 6 * time.Second
	// even is how far the quickest pictures of its seconds may differ.
	even = 10 * time.Millisecond
	// fastestRate is more than a live camera sends.
	fastestRate = 125
	// misfitFor is how long a source may be behind its count without catching up.
	misfitFor = 2 * time.Second
)

var usualRates = []float64{assumedRate, 5, 6, 7.5, 8, 10, 12, 12.5, 15, 20, 24, 30, 50, 60}

// usualRate returns the rate at which the last of these pictures came, if it is a usual one.
func usualRate(pictures []picture) (rate float64, ok bool) {
	end := pictures[len(pictures)-1].arrived
	for _, rate := range usualRates {
		quickest := slices.Repeat([]time.Duration{math.MaxInt64}, int(countedFor/time.Second))
		for n, p := range pictures {
			if ago := end.Sub(p.arrived); ago < countedFor {
				quickest[ago/time.Second] = min(quickest[ago/time.Second], -ago-time.Duration(float64(n)*float64(time.Second)/rate))
			}
		}
		if slices.Max(quickest)-even <= slices.Min(quickest) {
			return rate, true
		}
	}
	return assumedRate, false
}

// count reads on until the source's rate is known, and stamps its pictures by that. If it is uneven, no usual rate is sought.
func (d *decoder) count(first []picture, uneven bool) (_ []picture, rate float64, err error) {
	began, before, ok := first[len(first)-1].arrived, len(first), false
	wait, longest := countedFor, soughtFor
	if uneven {
		wait, longest = time.Second, time.Second
	}
	for ; wait <= longest && !ok; wait += time.Second {
		for time.Since(began) < wait && len(first) < mostSettling || len(first) == before {
			p, err := d.next()
			if err != nil {
				return nil, 0, err
			}
			p.pixels = nil
			first = append(first, p)
		}
		if !uneven {
			rate, ok = usualRate(first)
		}
	}
	if d.counter = (counter{}); ok {
		d.counter.countAt(rate)
	} else if rate = float64(len(first)-before) / time.Since(began).Seconds(); rate > fastestRate {
		rate = assumedRate
		d.counter.countAt(rate)
	} else {
		d.counter.byArrival = true
	}
	for i := range first {
		d.counter.restamp(&first[i])
	}
	return first, rate, nil
}

// counter stamps the pictures of a source that has no timestamps. At first it leaves ffmpeg's as they are.
type counter struct {
	interval  time.Duration // at which they are counted
	byArrival bool
	recount   recount

	theirs, ours   time.Duration // the last picture's stamps
	arrived        time.Time
	step, meanStep time.Duration // between arrivals
}

func (c *counter) countAt(rate float64) {
	c.interval, c.byArrival, c.recount = time.Duration(float64(time.Second)/rate), false, recount{}
}

func (c *counter) restamp(p *picture) {
	step := cmp.Or(c.interval, p.stamp-c.theirs)
	if !c.arrived.IsZero() {
		c.step = p.arrived.Sub(c.arrived)
		if c.meanStep += (c.step - c.meanStep) / 16; c.byArrival {
			step, p.waited = c.step, c.step
		}
	}
	c.theirs, c.ours, c.arrived = p.stamp, c.ours+step, p.arrived
	if p.stamp = c.ours; c.byArrival && c.recount.found(p.arrived) && p.busy == 0 {
		c.countAt(c.recount.rate)
	}
}

// reviewCount gives up a count that no longer fits. It returns errRecount if a new connection should drop what may have queued.
func (d *dater) reviewCount(now time.Time) error {
	c, delay := &d.source.counter, d.delay()
	behind := delay.Backlog > backlog.Noise && !delay.Overloaded
	if !d.source.Untimed.Load() || c.byArrival {
		d.misfitted = 0
		return nil
	}
	d.misfitted += min(c.step, misfitFor/4) // a stall must have its chance to drain
	if d.misfit = max(d.misfit, delay.Backlog); !behind || delay.Backlog < d.misfit-backlog.Noise {
		d.misfitted, d.misfit = 0, delay.Backlog
	}
	ahead := !d.meter.Steady() && delay.Backlog <= backlog.Noise && now.Sub(d.sureAt) > soughtFor && c.meanStep > time.Second/fastestRate
	// Pictures that come slowly may be queueing for a thin link, and a recording waits for those. At the camera's own pace none is.
	queueing := d.Recorder != nil && d.Source.Redials() && float64(c.meanStep) > rateMargin*float64(cmp.Or(c.interval, d.interval))
	if !ahead && (d.misfitted < misfitFor || queueing && d.misfitted < pushedPatience) {
		return nil
	}
	d.Log.Info("the source has no timestamps and keeps no even rate, so its pictures are dated by their arrival")
	if d.uneven, c.byArrival = true, true; delay.Late() && d.Source.Redials() && (d.Recorder == nil || queueing) {
		d.meter = age.Meter{}
		return source.ErrRecount
	}
	d.meter.Forgive()
	return nil
}

// decoding returns how long ffmpeg kept a picture. In a bare stream it sees one end when the next begins. Multipart
// MJPEG may say where, and that wait is then counted only as a margin, which must not darken a slow camera.
func (d *dater) decoding(p picture) time.Duration {
	const margin = 100 * time.Millisecond
	if d.source.Unmarked.Load() && !d.source.Untimed.Load() {
		return d.source.source.Decoding(0) + d.interval
	}
	if !d.source.Untimed.Load() {
		return d.source.source.Decoding(d.interval)
	}
	wait := cmp.Or(p.waited, d.source.counter.interval, d.interval)
	if d.source.Multipart.Load() {
		wait = min(wait, margin)
	}
	return d.source.source.Decoding(0) + wait
}

// recount goes on seeking the rate of a source that showed none at first.
type recount struct {
	pictures []picture // of the last moments
	checked  time.Time
	rate     float64
	since    time.Time // it has held
}

// found takes a picture's arrival, and reports whether a usual rate other than the assumed one has long held.
// It asks more than a connection's start does, since a thin link has all day to pass through such a rate.
func (r *recount) found(arrived time.Time) bool {
	const heldFor = 10 * time.Second
	r.pictures = append(r.pictures[max(0, len(r.pictures)-mostSettling):], picture{arrived: arrived})
	if arrived.Sub(r.checked) < time.Second {
		return false
	}
	r.pictures = slices.DeleteFunc(r.pictures, func(p picture) bool { return arrived.Sub(p.arrived) > countedFor })
	rate, _ := usualRate(r.pictures)
	if r.checked = arrived; rate != r.rate {
		r.rate, r.since = rate, arrived
	}
	return rate != assumedRate && arrived.Sub(r.since) >= heldFor
}
