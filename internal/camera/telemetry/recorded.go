package telemetry

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A recording dates its frames for itself, and a reading's age is read against that date. The live picture may
// have taken the same frame for much older, as when it takes a pause for a backlog, or have had no date for it.

// agreed is how far the two dates differ for no reason.
const agreed = 300 * time.Millisecond

// Upstream says how old even the quickest picture is as it reaches this machine.
func (l *Log) Upstream(delay time.Duration) {
	if l != nil {
		l.upstream.Store(int64(delay))
	}
}

// Pause says that the source has been proved to have taken no picture for so long, which its timestamps leave out.
func (l *Log) Pause(length time.Duration) {
	if l != nil {
		cmp.Or(l.camera, l).leftOut.Add(int64(length))
	}
}

// Picture returns the Log for one picture of a source that has no KLV. It was so old as it reached this machine.
// Unless it is given a Date, only its recording can date it.
func (l *Log) Picture(upstream time.Duration) *Log {
	if l == nil {
		return nil
	}
	picture := &Log{camera: cmp.Or(l.camera, l), lone: true}
	picture.Upstream(upstream)
	return picture
}

// Recorded is what a recording says of a picture's time.
type Recorded struct {
	At time.Time // on the clock of arrivals
	// Fitted says that its timestamps run fast, so that no date but this holds. Draining says that it may be much too late.
	Fitted, Draining bool
}

// Lookup finds the telemetry of a picture that is recorded.
type Lookup struct {
	Log     *Log
	Stamp   time.Duration
	Arrived time.Time
	// Came is the earliest that what Renew has found can have reached the agent, if that is matched by its arrival.
	Came time.Time

	by       Recorded      // as it last was
	upstream time.Duration // which is not known until its source has been decoded for a while
}

// Renew looks it up again, unless it was found by a time which is near enough, or the Log has forgotten that time.
func (k *Lookup) Renew(has *media.Telemetry, by Recorded, near time.Duration) {
	if k.Log == nil {
		return
	}
	upstream := time.Duration(k.Log.upstream.Load())
	if by.At.Sub(k.by.At).Abs() < near && (upstream == 0 || k.upstream > 0) && by.Fitted == k.by.Fitted && by.Draining == k.by.Draining {
		return
	}
	k.by, k.upstream = by, upstream
	if found, came, known := k.Log.atRecorded(k.Stamp, k.Arrived, by); known && (found.JSON != "" || has.ByArrival) {
		*has, k.Came = found, came
	}
}

// atRecorded is At for a picture that is recorded. It returns false once it has forgotten.
func (l *Log) atRecorded(stamp time.Duration, arrived time.Time, r Recorded) (found media.Telemetry, came time.Time, known bool) {
	l.mu.Lock()
	t, hasKLV := l.timelines.at(arrived), reaches(l.klv, mostReadings, arrived.Add(-media.TelemetryLasts))
	l.mu.Unlock()
	camera, captured := cmp.Or(l.camera, l), r.At.Add(-time.Duration(l.upstream.Load()))
	var doubt time.Duration
	switch live := t.captured(stamp, arrived); {
	case t.origin.IsZero() || r.Fitted || live.Sub(captured) > agreed || live.Sub(r.At) > rush:
		if r.Draining {
			captured = time.Time{}
		}
	case captured.Sub(live) <= agreed:
		camera.leftOut.Store(0)
		captured = live
	default: // Beyond what a pause explains, either date may be the wrong one. So it gets the earlier one's reading, with the later one's age.
		doubt = max(0, captured.Sub(live)-time.Duration(camera.leftOut.Load()))
		captured = captured.Add(-doubt)
	}
	found = l.at(stamp, arrived, captured, true)
	if found.ByArrival {
		came = captured.Add(-found.Age)
		found.Age += doubt
	}
	camera.mu.Lock()
	defer camera.mu.Unlock()
	return found, came, hasKLV && reaches(camera.posted, mostPosts, cmp.Or(captured, arrived))
}

// reaches reports whether none of some readings since a time has been forgotten.
func reaches(readings []reading, most int, since time.Time) bool {
	return len(readings) < most || !readings[0].arrived.After(since)
}
