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

// Undated returns the Log for a picture that only its recording can date. It was so old by then.
func (l *Log) Undated(upstream time.Duration) *Log {
	if l == nil {
		return nil
	}
	undated := &Log{camera: cmp.Or(l.camera, l), undated: true}
	undated.Upstream(upstream)
	return undated
}

// AtRecorded is At for a picture that is recorded with that time, on the clock of arrivals.
func (l *Log) AtRecorded(stamp time.Duration, arrived, recorded time.Time) media.Telemetry {
	if l == nil {
		return media.Telemetry{}
	}
	camera, captured := cmp.Or(l.camera, l), recorded.Add(-time.Duration(l.upstream.Load()))
	if l.undated {
		return camera.postedAt(captured)
	}
	l.mu.Lock()
	t := l.timelines.at(arrived)
	l.mu.Unlock()
	later := captured.Sub(t.captured(stamp, arrived))
	if later <= agreed {
		if !t.origin.IsZero() {
			camera.leftOut.Store(0)
		}
		return l.At(stamp, arrived)
	}
	// Beyond what a pause explains, either date may be the wrong one. So it gets the earlier one's reading, with the later one's age.
	proved := min(later, time.Duration(camera.leftOut.Load()))
	found := l.at(stamp, arrived, proved)
	if found.ByArrival {
		found.Age += later - proved
	}
	return found
}
