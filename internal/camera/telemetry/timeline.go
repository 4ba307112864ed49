package telemetry

import (
	"cmp"
	"slices"
	"time"
)

const (
	// reordered is how far B-frames take timestamps back. Any more is a jump.
	reordered = 300 * time.Millisecond
	// leap is how far timestamps may run ahead of the time that passes, and be no jump.
	leap = reordered
	// mostTimelines is more than a recorder is ever behind by.
	mostTimelines = 64
)

// timeline is a connection's video between two jumps of its timestamps.
type timeline struct {
	Rush
	since, until         time.Time // by arrival; zero for no bound
	joined, joinedBefore time.Time // since when timestamps have not gone back, and the time before
	order                order
	// Of a picture that is stamped zero: its arrival, going by the quickest, and its capture, by the last that was dated.
	quickest, origin time.Time
}

type timelines []timeline

func (ts *timelines) follow(now time.Time, stamp time.Duration) {
	if len(*ts) == 0 {
		*ts = timelines{{Rush: Rush{last: stamp}, order: order{newest: stamp}}}
	}
	t, zero := &(*ts)[len(*ts)-1], now.Add(-stamp)
	next := timeline{since: now, joined: now, joinedBefore: t.joined, order: order{newest: stamp}, quickest: zero}
	next.Follow(now, stamp)
	switch step := stamp - t.last; {
	case step < -reordered, !t.heard.IsZero() && !t.order.admits(stamp):
	case step > leap && t.quickest.Sub(zero) > leap:
		next.joined, next.joinedBefore = t.joined, t.joinedBefore
	default:
		t.quickest = earlier(zero, t.quickest)
		t.Follow(now, stamp)
		return
	}
	t.until = now
	*ts = append((*ts)[max(0, len(*ts)+1-mostTimelines):], next)
}

// date ignores a picture from before the last jump, which was still in the decoder.
func (ts *timelines) date(stamp time.Duration, captured time.Time) {
	if len(*ts) == 0 {
		*ts = timelines{{Rush: Rush{first: stamp, last: stamp}}}
	}
	if t := &(*ts)[len(*ts)-1]; stamp >= t.first && stamp <= t.last+reordered {
		t.origin = captured.Add(-stamp)
	}
}

// at returns the timeline of a picture that arrived then.
func (ts timelines) at(arrived time.Time) timeline {
	for _, t := range slices.Backward(ts) {
		if !t.since.After(arrived) {
			return t
		}
	}
	return timeline{}
}

// covers reports whether a timestamp that came then can be compared with its own.
func (t timeline) covers(arrived time.Time) bool {
	return !arrived.Before(t.joined) && (t.until.IsZero() || arrived.Before(t.until))
}

// unsettled reports whether there is no telling yet when its pictures were captured.
func (t timeline) unsettled() bool { return t.origin.IsZero() && t.Draining() }

// captured returns the best that is known of when a picture was.
func (t timeline) captured(stamp time.Duration, arrived time.Time) time.Time {
	if origin := cmp.Or(t.origin, t.quickest); !origin.IsZero() {
		return earlier(arrived, origin.Add(stamp))
	}
	return arrived
}

// earlier returns the earlier time, or the first if the second is zero.
func earlier(a, b time.Time) time.Time {
	if b.IsZero() || a.Before(b) {
		return a
	}
	return b
}
