// Package pass decides when a source's own H.264 is the top layer, in place of an encoder's. It does no I/O.
// journal/decisions/cameras/passing-through.md has the reasons for its limits.
package pass

import (
	"errors"
	"slices"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// rateMargin is by how much of the top layer's rate the source's may differ.
	rateMargin = 0.25
	// A viewer is owed a layer on a link that carries headroom times its rate. onward is left for the way there.
	headroom, onward = 1 / 0.85, 100 * time.Millisecond
	// Of the ten keyframes that a layer may have in keyframeWindow, the source may take mostKeyframes.
	mostKeyframes, keyframeWindow = 6, 5 * time.Second
	// A viewer who could climb waits up to period for a keyframe of the source's. If they are rarer, one is made.
	period = 2500 * time.Millisecond
	// leastMeasured is how long a source is seen before it is passed.
	leastMeasured = 2 * time.Second
	// Each change between passing and encoding may change a viewer's layer. So a source that was passed and then
	// did not fit must fit for firstHold, and four times as long each time, until it has been passed for longestHold.
	firstHold, longestHold = time.Minute, 16 * time.Minute
)

// Why a source is encoded, beside those of its format.
var (
	ErrUnmeasured = errors.New("it has yet to be measured")
	errReordered  = errors.New("it has B-frames")
	errFast       = errors.New("it has over 30 frames a second")
	errRate       = errors.New("its bitrate is not within a quarter of the top layer's")
	errSeldom     = errors.New("its IDR pictures are over 10 s apart")
	errOften      = errors.New("it has more than one keyframe a second")
	errLate       = errors.New("its largest frames would be late on a link that just carries it")
)

// Stream is what is known of a source, beyond its units.
type Stream struct {
	Reordered bool
	Rate      float64       // in pictures a second
	Age       time.Duration // of its pictures when they come
}

// Judge follows every unit of one source, watched or not. It is ready to use once it has the layer.
type Judge struct {
	Top encode.Layer

	format error // by the last SPS
	meter  media.Meter
	rung   media.Rung                 // as of the last IDR picture, so that it has whole intervals
	now    time.Duration              // how much video has come, by its timestamps, since arrivals come in bursts
	idrs   []time.Duration            // when the last few did
	bursts [mostKeyframes]units.Bytes // the most that has queued since each of the last IDR pictures, from the newest
	queue  time.Duration
	last   time.Duration // the timestamp of the unit before

	begun             bool
	why               error
	unfitAt, passedAt time.Duration
	hold              time.Duration
}

// Add takes the next unit, and returns nil if that may be passed, or else why not.
func (j *Judge) Add(u ingest.Unit, s Stream) error {
	if !j.begun {
		j.begun, j.last, j.why, j.format = true, u.DTS, ErrUnmeasured, ErrUnmeasured
	}
	j.measure(u)
	switch fault := j.fault(s); {
	case fault == ErrUnmeasured && j.why == ErrUnmeasured:
	case fault != nil:
		if j.why == nil && j.now-j.passedAt > longestHold {
			j.hold = 0
		}
		if j.why == nil {
			j.hold = min(max(4*j.hold, firstHold), longestHold)
		}
		j.why, j.unfitAt = fault, j.now
	case j.why == ErrUnmeasured, j.why != nil && j.now-j.unfitAt > max(j.hold, encode.KeyframeEvery):
		j.why, j.passedAt = nil, j.now
	}
	return j.why
}

func (j *Judge) measure(u ingest.Unit) {
	idr, step := IsIDR(u), min(max(0, u.DTS-j.last), time.Second)
	j.now, j.last = j.now+step, u.DTS
	now := units.Instant(1).Add(j.now)
	if idr {
		j.idrs = append(j.idrs[max(0, len(j.idrs)-mostKeyframes):], j.now)
	}
	if u.Key || j.format == nil {
		j.format = formatFault(u, j.Top)
	}
	size := units.Bytes(len(u.Data))
	j.meter.Add(now, media.Timestamp(container.Ticks(u.DTS)), size, idr)
	if idr {
		j.rung = j.meter.Rung(now)
		copy(j.bursts[1:], j.bursts[:])
		j.bursts[0] = 0
	}
	link := max(j.rung.Rate, j.Top.Bitrate.Times(1-rateMargin)).Times(headroom)
	if j.now < encode.KeyframeEvery { // an encoder begins below its rate
		link = j.Top.Bitrate.Times((1 + rateMargin) * headroom)
	}
	j.queue = min(max(0, j.queue-step)+link.TimeFor(size), 2*media.Deadline)
	j.bursts[0] = max(j.bursts[0], link.In(j.queue))
}

func (j *Judge) fault(s Stream) error {
	n := len(j.idrs)
	often := n > 3 && j.idrs[n-1]-j.idrs[0] < time.Duration(n-1)*keyframeWindow/mostKeyframes
	switch rate := j.rung.Rate; {
	case j.format != nil:
		return j.format
	case s.Reordered:
		return errReordered
	case s.Rate > encode.MaxRate:
		return errFast
	case j.now-j.lastIDR() > encode.KeyframeEvery+time.Second:
		return errSeldom
	case often && (n > mostKeyframes || j.why != nil): // a change of scene is no habit
		return errOften
	case s.Age+j.queue+onward > media.Deadline:
		return errLate
	case !j.measured():
		return ErrUnmeasured
	case rate < j.Top.Bitrate.Times(1-rateMargin) || rate > j.Top.Bitrate.Times(1+rateMargin):
		return errRate
	}
	return nil
}

// measured reports whether a whole interval between keyframes has been seen.
func (j *Judge) measured() bool {
	return len(j.idrs) > 1 && j.now > leastMeasured
}

func (j *Judge) lastIDR() time.Duration {
	if len(j.idrs) == 0 {
		return 0
	}
	return j.idrs[len(j.idrs)-1]
}

// Passed returns what relays are to know of the layer, which is nothing while it is encoded. A keyframe counts with the large frames that follow it.
func (j *Judge) Passed() client.Passed {
	if j.why != nil || !j.begun {
		return client.Passed{}
	}
	var longest time.Duration
	for i := 1; i < len(j.idrs); i++ {
		longest = max(longest, j.idrs[i]-j.idrs[i-1])
	}
	return client.Passed{Bitrate: int(j.rung.Rate), Keyframe: int(slices.Max(j.bursts[:])), Periodic: longest < period}
}
