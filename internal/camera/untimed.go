package camera

import (
	"math"
	"slices"
	"time"
)

// MJPEG over HTTP and bare H.264 have no timestamps, so ffmpeg counts their pictures, at 25 a second unless
// the stream says otherwise. To date them by their arrival would hide every backlog. They are counted at
// the camera's own rate instead, which is known by being a usual one, and even. A link that is too thin gives neither.

const (
	assumedRate = 25
	// A rate must hold for countedFor, and is sought for up to soughtFor.
	countedFor, soughtFor = 3 * time.Second, 6 * time.Second
	// even is how far the quickest pictures of its seconds may differ.
	even = 10 * time.Millisecond
)

var usualRates = []float64{assumedRate, 5, 6, 7.5, 8, 10, 12, 12.5, 15, 20, 24, 30, 50, 60}

// untimed reports whether a stream's codec and time base are those of a demuxer that counts pictures.
func untimed(codec string, seconds, ticks int) bool {
	const bareStreams = 1_200_000
	return seconds == 1 && (ticks == bareStreams || ticks == assumedRate && codec == "mjpeg")
}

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

// count reads on until the source's rate is known, and stamps its pictures by that.
func (d *decoder) count(first []picture) (_ []picture, rate float64, err error) {
	began, ok := time.Now(), false
	for wait := countedFor; wait <= soughtFor && !ok; wait += time.Second {
		for time.Since(began) < wait && len(first) < mostSettling {
			p, err := d.next()
			if err != nil {
				return nil, 0, err
			}
			p.pixels = nil
			first = append(first, p)
		}
		rate, ok = usualRate(first)
	}
	d.stretch, d.uneven = assumedRate/rate, !ok
	for i := range first {
		first[i].stamp = d.stretched(first[i].stamp)
	}
	return first, rate, nil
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

func (d *decoder) stretched(stamp time.Duration) time.Duration {
	if d.stretch == 0 {
		return stamp
	}
	return time.Duration(float64(stamp) * d.stretch)
}
