package verify

import "github.com/steadycast/steadycast/internal/camera/bitstream"

// slots follows the pictures of AV1 and MPEG-1, -2 and -4 by their places in the order of showing.
// The B-frames that come after a reference picture fill the places between it and the one before. A place that none fills may have been another's.
type slots struct {
	anchor, last bitstream.Slot // the last reference picture, and the last of any kind
	owed         int            // places before the anchor
	since        int            // pictures, with it
	anchors      int
	bFrames      bool // it has had any
}

// unfilled takes the next picture, and reports whether a place has been left empty. Then so many before it are suspect too.
func (q *slots) unfilled(s bitstream.Slot) (empty bool, back int) {
	if s.Orders == 0 || s.Orders != q.last.Orders {
		*q = slots{anchor: s, last: s, since: 1, anchors: 1}
		return false, 0
	}
	secondField := s.Field && s.Order == q.last.Order
	q.last = s
	back = q.since
	q.since++
	switch {
	case secondField:
	case s.Kind == bitstream.Bidirectional:
		empty = q.fill(s)
	default:
		empty = q.owed > 0 && q.anchor.Kind != bitstream.Intra // which is built on nothing
		if q.leap(s) && !empty {
			return true, 0
		}
	}
	if !empty {
		return false, 0
	}
	return true, back
}

// fill takes a B-frame, and reports whether it is out of turn.
func (q *slots) fill(s bitstream.Slot) (outOfTurn bool) {
	before := (q.anchor.Order - s.Order + s.Orders) % s.Orders
	joined := q.anchors == 1 && before <= MostReordered // so it is not known where the one before was
	outOfTurn = before == 0 || before != q.owed && !joined
	q.bFrames, q.owed = true, max(0, q.owed-1)
	return outOfTurn
}

// leap takes a reference picture, and reports whether it is built on one from further back than B-frames will fill.
func (q *slots) leap(s bitstream.Slot) (tooFar bool) {
	q.owed = (s.Order - q.anchor.Order - 1 + s.Orders) % s.Orders
	if s.Restarts {
		q.owed = s.Order
	}
	q.anchor, q.since, q.anchors = s, 1, q.anchors+1
	return s.Kind != bitstream.Intra && (q.owed > MostReordered || q.owed > 0 && s.LowDelay && !q.bFrames)
}
