package wall

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// Small pictures come back one at a time, since each begins with a keyframe.
	resumeEvery = 400 * time.Millisecond
	// The next also waits until the queue has been gone for drainedFor. If the last was one too many, another
	// would overflow the queue before a pause could take effect. A queue that outlasts mostToDrain and does no harm is the link's own.
	drainedFor, mostToDrain = 200 * time.Millisecond, 2 * time.Second
	// A crowding is put down to a picture that came back within blameFor. One too many may take that long to fill the queue.
	blameFor = 4 * time.Second
	// The wait before more are tried doubles with each trial that fails.
	leastWait, mostWait = 2 * time.Second, 64 * time.Second
)

// quota is how many small pictures may play. It halves at each tick while the link is crowded, so that
// the large picture has it all within a fifth of a second. It then rises quickly to the number that is known to fit, and slowly beyond.
type quota struct {
	binds   bool
	allowed int
	fits    int // fewer than this do, or zero if any number may

	crowded            bool
	changedAt, grownAt units.Instant
	wait               time.Duration // before fits is raised
	step               int           // by which it was last raised
}

// limits reports whether a picture must pause, if so many play before it.
func (q *quota) limits(playing int) bool { return q.binds && playing >= q.allowed }

// rising reports whether more small pictures may be expected to fit than play.
func (q *quota) rising() bool { return q.binds && (q.fits == 0 || q.allowed+1 < q.fits) }

// forget says that it is the link that has changed, and it may soon change back.
func (q *quota) forget() { q.fits, q.wait, q.step = 0, 0, 0 }

// decide takes how many small pictures there are and how many play. roomy says that the large one has room to spare, or needs none,
// and queuedAt when its frames last waited in a queue.
func (q *quota) decide(now units.Instant, small, playing int, crowded, roomy bool, queuedAt units.Instant) {
	q.crowded = crowded
	calm := now.Sub(q.changedAt)
	switch {
	case crowded:
		q.binds, q.allowed, q.changedAt = true, playing/2, now
	case !q.binds:
	case q.allowed >= small:
		q.binds = false
	case q.rising():
		if drained := now.Sub(queuedAt) >= drainedFor; calm >= resumeEvery && drained || calm >= mostToDrain {
			q.allowed, q.changedAt, q.grownAt = q.allowed+1, now, now
		}
	case calm >= max(q.wait, blameFor) || roomy && calm >= leastWait:
		if q.step > 0 { // the last trial has lasted
			q.wait = leastWait
		}
		q.step = max(2*q.step, 1)
		q.fits += q.step
	}
}

// blame takes how many were playing as the link became crowded.
func (q *quota) blame(now units.Instant, playing int) {
	switch {
	case !q.binds && now.Sub(q.grownAt) > blameFor:
		q.forget()
	case now.Sub(q.grownAt) > blameFor && q.step == 0:
	case q.step > 0:
		q.fits, q.wait = max(q.fits-q.step, 1), min(2*q.wait, mostWait)
	default:
		q.fits, q.wait = playing*3/4+1, min(max(2*q.wait, leastWait), mostWait)
	}
	q.step = 0
}

const leastDetailWait, mostDetailWait = 2 * time.Second, 5 * time.Minute

// detail says whether small pictures may have more than the base layer. They may once the large one has had its best for a while.
type detail struct {
	allowed bool
	since   units.Instant
	wait    time.Duration // grows each time that the large picture loses by it
}

func (d *detail) decide(now units.Instant, allPlay bool, large *Picture) {
	why := large.progress.Why
	wantsRoom := why == control.Link || why == control.Unsteady || why == control.Shared || why == control.MaybeShared
	switch {
	case !allPlay || wantsRoom && large.verdict != excused:
		if d.allowed {
			d.wait = min(4*max(d.wait, leastDetailWait), mostDetailWait)
		}
		d.allowed, d.since = false, now
	case d.since == 0, why == control.Starting && large.progress.Layer < media.MaxLayers-1:
		d.allowed, d.since = false, now
	case now.Sub(d.since) >= max(d.wait, leastDetailWait):
		d.allowed = true
	}
}
