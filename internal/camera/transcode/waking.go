package transcode

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/decode"
)

const (
	// A decoder that has just started has caught up once a picture took no longer than caughtUp, or
	// pictures have been within the deadline for catchingUp. A first keyframe that is any older may arrive too late.
	caughtUp, catchingUp = 60 * time.Millisecond, 300 * time.Millisecond
	// wakingFor is how long it is busy for that reason alone.
	wakingFor = 3 * time.Second
)

// waking follows whether a decoder has caught up with its source, and keeps up.
type waking struct {
	began    time.Time
	deadline age.Deadline

	newest, tooOldAt time.Time
	flowing          bool
	// Of the last picture: see Picture.
	strained bool
	behind   time.Duration
}

// judge takes each picture. It reports whether that has a later date than the last, and whether it is too late to be shown.
func (w *waking) judge(p decode.Picture) (dated, late bool) {
	u := p.Unit
	dated = u.Dated.After(w.newest)
	if dated {
		w.newest = u.Dated
	}
	tooOld := dated && w.deadline.TooOld(p.Arrived.Sub(u.Dated))
	if tooOld || !dated || w.tooOldAt.IsZero() {
		w.tooOldAt = p.Arrived
	}
	took := p.Arrived.Sub(u.Arrived) - (u.PTS - u.DTS)
	w.strained = p.Busy > 0 && p.Arrived.Sub(w.began) > wakingFor
	if !w.strained {
		w.behind = 0
	} else if tooOld && !u.Late {
		w.behind = max(w.behind, took)
	}
	w.flowing = w.flowing || dated && took < caughtUp || p.Arrived.Sub(w.tooOldAt) > catchingUp
	return dated, u.Late || tooOld || !w.flowing
}
