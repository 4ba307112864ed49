package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// deadline returns the greatest age at which the viewer shows a frame.
func (f *Feed) deadline() time.Duration { return media.Deadline + f.Grace }

// room returns how long a frame may wait in queues. A delayed picture is given no more than a live one can have,
// since the policy would fill it with probes, and live viewers may share the link.
func (f *Feed) room() time.Duration {
	return min(f.deadline()-f.stream.age-f.transit(), media.Deadline)
}

// pathIsShort reports whether a frame has ample room, and not merely by its grace.
func (f *Feed) pathIsShort() bool {
	return f.view.Room >= ampleRoom && (f.Grace == 0 || f.transit() <= media.Deadline-ampleRoom)
}

// backlog returns how long the link has kept the next packet waiting. The frames of a source that is
// behind come late, and then all at once. That is not the link's doing, and a delayed picture has time for it.
func (f *Feed) backlog(now units.Instant) time.Duration {
	p := f.stream.pending()
	if f.Grace == 0 || p == nil {
		return f.stream.backlog(now)
	}
	return min(f.stream.backlog(now), max(0, f.room()-f.spare(p.Captured, now)))
}

// sourceIsLate reports whether the camera's own account of its delay leaves this viewer no picture.
func (f *Feed) sourceIsLate() bool {
	d := f.sourceDelay()
	return d.Late() && (f.Grace == 0 || media.PastLive(d.Total()-f.Grace))
}

// limitBacklog keeps a live viewer off a layer that is still catching up, while a lower one has.
func (f *Feed) limitBacklog(now units.Instant) {
	if f.Grace == 0 && f.Camera.Grace() > 0 {
		f.view.Ceilings.Withhold(selector.Backlog, f.Camera.Behind(now), now.Add(knockEvery))
	}
}
