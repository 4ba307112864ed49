package verify

// sequence follows a stream's pictures by their own numbers, which tell what a container may not:
// that some are missing, and how many B-frames the encoder waited for.
type sequence struct {
	last     slice // the last reference picture, or none
	afterKey bool  // which may start the numbers anew, even if it is no IDR picture

	newest  slice // in the order of showing, or none
	leap    int   // by which it was ahead of the one before
	run     int   // of pictures since then, all of which are shown between those two
	longest int
}

// skips takes the next picture, and reports whether a reference picture is missing before it (H.264 §7.4.3).
func (q *sequence) skips(s slice, key bool) bool {
	known := !s.IDR && s.Numbers > 0 && s.Numbers == q.last.Numbers && !(q.afterKey && s.Number == 1)
	skipped := known && !(s.Field && s.Number == q.last.Number) && s.Number != (q.last.Number+1)%s.Numbers
	if q.afterKey = key; s.Reference {
		q.last = s
	} else if skipped {
		q.last = slice{}
	}
	return skipped
}

// reorders takes the next picture, and returns the longest run of B-frames.
func (q *sequence) reorders(s slice) int {
	if s.Orders == 0 {
		return q.longest
	}
	behind := (q.newest.Order - s.Order + s.Orders) % s.Orders
	switch {
	case s.IDR || s.Orders != q.newest.Orders:
		q.leap, q.newest, q.run = 0, s, 0
	case 0 < behind && behind < q.leap:
		q.run++
		q.longest = max(q.longest, q.run)
	default:
		// No encoder leaps further, so that was a loss, and what follows says nothing of B-frames.
		if q.leap, q.newest, q.run = s.Orders-behind, s, 0; q.leap > min(s.Orders/2, 2*(MostReordered+1)) {
			q.leap = 0
		}
	}
	return q.longest
}

// lasts is reorders for pictures of which only their kind is known.
func (q *sequence) lasts(bFrame bool) int {
	if q.run++; !bFrame {
		q.run = 0
	}
	q.longest = max(q.longest, min(q.run, MostReordered))
	return q.longest
}
