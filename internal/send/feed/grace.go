package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// SetGrace changes a live picture to a delayed one, or back. Call Advance after it.
func (f *Feed) SetGrace(grace time.Duration) {
	ln := &f.link
	if grace != ln.Grace {
		ln.Grace, ln.Gauge.Grace = grace, grace
		f.track.repairs.Memory, f.plan.decision.Next = ln.deadline(), 0
	}
}

// room returns how long a frame may wait in queues. A delayed picture is given no more than a live one can have,
// since the policy would fill it with probes, and live viewers may share the link.
func (tr *track) room() time.Duration {
	return min(tr.link.deadline()-tr.stream.age-tr.link.transit(), media.Deadline)
}

// pathIsShort reports whether a frame has ample room, and not merely by its grace.
func (tr *track) pathIsShort() bool {
	return tr.plan.view.Room >= ampleRoom && (tr.link.Grace == 0 || tr.link.transit() <= media.Deadline-ampleRoom)
}

// backlog returns how long the link has kept the next packet waiting. The frames of a source that is
// behind come late, and then all at once. That is not the link's doing, and a delayed picture has time for it.
func (tr *track) backlog(now units.Instant) time.Duration {
	p := tr.stream.pending()
	if tr.link.Grace == 0 || p == nil {
		return tr.stream.backlog(now)
	}
	return min(tr.stream.backlog(now), max(0, tr.room()-tr.link.spare(p.Captured, now)))
}

// sourceIsLate reports whether the camera's own account of its delay leaves this viewer no picture.
func (ch *chooser) sourceIsLate() bool {
	d := ch.link.sourceDelay()
	return d.Late() && (ch.link.Grace == 0 || media.PastLive(d.Total()-ch.link.Grace))
}

// limitBacklog keeps a live viewer off a layer that is still catching up, while a lower one has.
func (ch *chooser) limitBacklog(now units.Instant) {
	if ch.link.Grace == 0 && ch.link.Camera.Grace() > 0 {
		ch.plan.view.Ceilings.Withhold(selector.Backlog, ch.link.Camera.Behind(now), now.Add(knockEvery))
	}
}
