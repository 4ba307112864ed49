package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A frame left some time after its capture. Sender reports tell how long, but not every
	// sender's are true. One is believed up to usualEncoding, and two that agree up to absurd.
	leastEncoding, usualEncoding, absurd = 10 * time.Millisecond, 120 * time.Millisecond, 10 * time.Second
	// GStreamer's can run ahead by a second every second, which shows only in two that are reportsApart.
	// What two agreed on stands until mostDisagreements in a row.
	reportsApart, mostDisagreements = 500 * time.Millisecond, 3
	// reportMemory is long enough for a report to meet no queue.
	reportMemory = 10 * time.Second
	// probation is how much video must keep pace before dates are believed. It is
	// short, so that the first keyframe can wait it out and still be shown.
	probation = 200 * time.Millisecond
	// framesKept covers those that can be waiting for a repair.
	framesKept = 32
)

// timebase works out when a foreign stream's frames were captured, from
// timestamps that start anywhere and a sender that cannot be asked the time.
//
// The packet that arrives soonest after its timestamp met no queue. It took no
// more than a round trip to get here, and all others are dated from it.
type timebase struct {
	clock      backlog.Clock
	standstill standstill
	resetting  resetting
	// The newest frames, when the last of them came, and its timestamp unwrapped.
	frames  [framesKept]frame
	seen    int
	arrived units.Instant
	ticks   int64
	quick   bool // some two have been less than slowFrames apart

	// The offsets of sender reports, as the clock counts those of frames: the least lately, and the last.
	byReports     units.Least
	byUnqueued    units.Least // of those that met no backlog
	report        time.Duration
	reportedAt    units.Instant
	owned         time.Duration // the time to encode on which two have agreed
	disagreements int
	unqueued      time.Duration // the time to encode, as of the last report that met no backlog

	// The last frame's timestamp as it came, and as it was sent on.
	lastIn, last media.Timestamp
	hasLast      bool
}

// frame places a timestamp, across any jumps. With no backlog it arrives at its place plus the baseline.
type frame struct {
	timestamp media.Timestamp
	place     time.Duration
}

func (b *timebase) newest() frame { return b.frames[(b.seen+framesKept-1)%framesKept] }

// resumes reports whether the next frame, stamped t, shows that its sender had paused a stream of quick frames.
func (b *timebase) resumes(t media.Timestamp) bool {
	return b.quick && t.Sub(b.newest().timestamp).Abs() > quiet
}

// sawFrame takes a packet of the newest frame, and when it was sent if its sender says. It returns the backlog of a frame that is new.
func (b *timebase) sawFrame(arrived units.Instant, t media.Timestamp, sent time.Duration) (behind time.Duration, isNew bool) {
	if b.seen == 0 {
		b.clock.Proof = backlog.Proof{Length: probation, Jittery: true}
	} else if before := b.newest().timestamp; t == before {
		return 0, false
	} else { // a stream may pause for longer than its timestamps take to wrap
		b.quick = b.quick || t.Sub(before).Abs() < slowFrames
		passed := int64(arrived.Sub(b.arrived) / 100_000 * 9)
		b.ticks += passed + int64(int32(t-before-media.Timestamp(passed)))
	}
	b.standstill.beforeFrame(&b.clock, arrived.Sub(0))
	behind = b.clock.ObserveSent(arrived.Sub(0), time.Duration(b.ticks/9*100_000+b.ticks%9*100_000/9), sent)
	b.frames[b.seen%framesKept] = frame{t, arrived.Sub(0) - behind - b.clock.Baseline()}
	b.seen, b.arrived = b.seen+1, arrived
	b.standstill.afterFrame(&b.clock, arrived.Sub(0), behind)
	return behind, true
}

// place goes by the nearest frame that was seen in its turn.
func (b *timebase) place(t media.Timestamp) time.Duration {
	near := b.newest()
	for i := 0; i < min(b.seen, framesKept) && near.timestamp != t; i++ {
		if t.Sub(b.frames[i].timestamp).Abs() < t.Sub(near.timestamp).Abs() {
			near = b.frames[i]
		}
	}
	return near.place + t.Sub(near.timestamp)
}

func (b *timebase) sawClock(arrived units.Instant, t media.Timestamp, ntp uint64) {
	offset := arrived.Sub(0) - b.newest().place - t.Sub(b.newest().timestamp)
	if ntp != 0 {
		b.resetting.observe(arrived.Sub(0)-timeOfDay(ntp), offset-b.clock.Baseline(), b.clock.Standing())
	}
	offset -= b.resetting.by
	queued := b.clock.Standing() > backlog.Noise
	if queued { // the report may have stood in the same queue
		offset = min(offset, b.clock.Baseline()-b.unqueued)
	} else if arrived.Sub(b.reportedAt) >= reportsApart {
		b.compare(arrived, offset)
	}
	// All layers forget at the same instants, or a clock that drifts would set their timestamps apart.
	at := arrived.Add(reportMemory - arrived.Sub(0)%reportMemory)
	b.byReports.Add(at, offset, reportMemory*3/4)
	if !queued { // fed back into itself, it would gather all of the clock's drift, and outlast any report that bore it out
		b.byUnqueued.Add(at, offset, reportMemory*3/4)
		b.unqueued = min(b.encodingBy(&b.byUnqueued), usualEncoding)
	}
}

func (b *timebase) compare(arrived units.Instant, offset time.Duration) {
	if b.reportedAt != 0 && (offset-b.report).Abs() <= backlog.Noise {
		b.owned, b.disagreements = b.clock.Baseline()-min(offset, b.report), 0
	} else if b.disagreements++; b.disagreements >= mostDisagreements {
		b.owned = 0
	}
	b.report, b.reportedAt = offset, arrived
}

// encoding returns how long the quickest frame took to leave.
func (b *timebase) encoding() time.Duration { return b.encodingBy(&b.byReports) }

func (b *timebase) encodingBy(reports *units.Least) time.Duration {
	if !reports.Known() {
		return leastEncoding
	}
	if b.owned > usualEncoding && b.owned < absurd {
		return b.owned
	}
	return min(max(b.clock.Baseline()-reports.Value(), leastEncoding), usualEncoding)
}

// captured returns when a frame was captured, at the earliest that we can tell.
func (b *timebase) captured(t media.Timestamp, trip time.Duration) units.Instant {
	return units.Instant(b.place(t) + b.clock.Baseline() - b.encoding() - trip)
}

// next chooses the timestamp under which a frame is sent on. It goes toward
// ideal, but by steps near the stream's own, so that it always rises and a
// player sees no jerk when the estimate moves. Frames that come in a rush are
// a tick apart once they reach the present, since none may be from the future.
func (b *timebase) next(in, ideal, present media.Timestamp) {
	step, wanted := in.Sub(b.lastIn), ideal.Sub(b.last)
	switch {
	case !b.hasLast || wanted > min(max(step, 0)+usualEncoding, time.Second):
		b.last = ideal
	case wanted < step/2 && present.Sub(b.last) < step/2, wanted < -usualEncoding:
		b.last++
	case step <= 0 || step-wanted > time.Second:
		b.last = b.last.Add(max(wanted, time.Millisecond))
	default:
		b.last += media.Timestamp(max(1, (min(max(wanted, step/2), step*17/16)*9+50_000)/100_000))
	}
	b.lastIn, b.hasLast = in, true
}

func (b *timebase) forgetOutput() { b.hasLast = false }
