package telemetry

import "time"

// order tells B-frames from a small step back. They fill the room that the newest picture has left behind it.
type order struct {
	newest           time.Duration
	room, roomBefore time.Duration // by which it and the one before it were ahead of all, or 0
	filled           bool          // some picture has done so
}

func (o *order) admits(stamp time.Duration) bool {
	switch {
	case stamp > o.newest:
		o.newest, o.room, o.roomBefore = stamp, stamp-o.newest, o.room
	case o.room > 0 && stamp <= o.newest-o.room, !o.filled && o.room < o.roomBefore*3/2:
		return false
	default:
		o.filled = true
	}
	return true
}

// step is one back, of KLV's timestamps.
type step struct {
	after time.Time     // the arrival of the last reading before it, or zero if there was none
	from  time.Duration // that one's timestamp
	size  time.Duration
}

// stepTo takes a reading that says something new. One that is back on the old clock shows that a packet was only late.
func (l *Log) stepTo(r reading) step {
	if len(l.klv) == 0 || r.unstamped {
		l.order = order{newest: r.stamp}
		return step{}
	}
	last := l.klv[len(l.klv)-1]
	lost := func(s step) time.Duration { return r.arrived.Sub(s.after) - (r.stamp - s.from) }
	if r.stamp != last.stamp && (r.stamp <= last.stamp-reordered || !l.order.admits(r.stamp)) {
		s := step{after: last.arrived, from: last.stamp}
		l.order, s.size = order{newest: r.stamp}, lost(s)
		return s
	}
	if s := last.step; r.stamp > s.from && lost(s) < s.size/2 {
		return step{}
	}
	return last.step
}

// outran reports whether a reading's timestamps have stepped back, and those of a picture that arrived then have yet to.
func (t timeline) outran(r reading, arrived time.Time) bool {
	return r.step.after.Sub(t.joined) > trailing && arrived.Sub(r.step.after) < sameClock && r.stamp <= r.step.from+trailing
}

// followed reports whether it began with a step back that a reading's timestamps had just made.
func (t timeline) followed(r reading) bool {
	return !r.step.after.IsZero() && r.arrived.Before(t.joined) && t.joined.Sub(r.step.after) < sameClock && r.step.after.Sub(t.joinedBefore) > trailing
}
