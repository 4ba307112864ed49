package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// lagMemory is long enough to see an empty queue, and short enough to follow
	// a clock that drifts or an encoder that has fallen behind for good.
	lagMemory = 10 * time.Second
	// A frame left some time after its capture. Sender reports tell how long, but
	// not every sender's are true, so they are believed within these bounds.
	leastEncoding, mostEncoding = 10 * time.Millisecond, 120 * time.Millisecond
	// leap is a disagreement between timestamps and arrivals that no queue explains.
	leap = 3 * time.Second
	// A sender that is working off a backlog sends frames faster than it stamped them.
	// Dates are believed once frames have gained no more than gaining in probation.
	probation, gaining = 200 * time.Millisecond, 20 * time.Millisecond
)

// timebase works out when a foreign stream's frames were captured, from
// timestamps that start anywhere and a sender that cannot be asked the time.
//
// The packet that arrives soonest after its timestamp met no queue. It took no
// more than a round trip to get here, and all others are dated from it.
type timebase struct {
	// The newest timestamp seen, and the time from the first one to it.
	newest  media.Timestamp
	elapsed time.Duration
	ticks   int64
	// When the stream's clock started, as frames and as sender reports have it.
	byFrames, byReports units.Least

	// The first frame of a backlog looks like any other. Only those behind it show its age.
	settled  bool
	gained   time.Duration // byFrames, when frames last gained on their timestamps
	gainedAt units.Instant

	// The last frame's timestamp as it came, and as it was sent on.
	lastIn, last media.Timestamp
	hasLast      bool
}

func (b *timebase) sawFrame(arrived units.Instant, t media.Timestamp) {
	if !b.byFrames.Known() || (b.startBy(arrived, t)-b.byFrames.Value()).Abs() > leap {
		b.newest, b.ticks, b.elapsed, b.byFrames, b.byReports = t, 0, 0, units.Least{}, units.Least{}
		b.settled, b.gainedAt = false, 0
	}
	later := t != b.newest
	b.ticks += int64(int32(t - b.newest))
	b.newest, b.elapsed = t, time.Duration(b.ticks)*100_000/9
	b.byFrames.Add(arrived, b.startBy(arrived, t), lagMemory)
	if b.gainedAt == 0 || b.byFrames.Value() < b.gained-gaining {
		b.gained, b.gainedAt = b.byFrames.Value(), arrived
	}
	// A later frame must bear it out: a keyframe alone can take that long to come.
	b.settled = b.settled || later && arrived.Sub(b.gainedAt) >= probation
}

func (b *timebase) sawClock(arrived units.Instant, t media.Timestamp) {
	b.byReports.Add(arrived, b.startBy(arrived, t), lagMemory)
}

// startBy returns when the stream's clock started, if it read t at that instant.
func (b *timebase) startBy(at units.Instant, t media.Timestamp) time.Duration {
	return at.Sub(0) - b.elapsed - t.Sub(b.newest)
}

// captured returns when a frame was captured, at the earliest that we can tell.
func (b *timebase) captured(t media.Timestamp, trip time.Duration) units.Instant {
	encoding := leastEncoding
	if b.byReports.Known() {
		encoding = min(max(b.byFrames.Value()-b.byReports.Value(), leastEncoding), mostEncoding)
	}
	return units.Instant(b.byFrames.Value() - encoding - trip + b.elapsed + t.Sub(b.newest))
}

// next chooses the timestamp under which a frame is sent on. It goes toward
// ideal, but by steps near the stream's own, so that it always rises and a
// player sees no jerk when the estimate moves. Frames that come in a rush are
// a tick apart once they reach the present, since none may be from the future.
func (b *timebase) next(in, ideal, present media.Timestamp) {
	step, wanted := in.Sub(b.lastIn), ideal.Sub(b.last)
	switch {
	case !b.hasLast || wanted > time.Second:
		b.last = ideal
	case wanted < step/2 && present.Sub(b.last) < step/2:
		b.last++
	case step <= 0 || step-wanted > time.Second:
		b.last = b.last.Add(max(wanted, time.Millisecond))
	default:
		b.last += media.Timestamp(max(1, (min(max(wanted, step/2), step*17/16)*9+50_000)/100_000))
	}
	b.lastIn, b.hasLast = in, true
}

func (b *timebase) forgetOutput() { b.hasLast = false }
