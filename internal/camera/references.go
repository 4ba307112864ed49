package camera

import "slices"

// H.265 does not count its pictures, but each names all the earlier ones that a decoder is to keep (§8.3.2).
// So one that names what the picture before it neither was nor named shows a loss.

// references follows which pictures our decoder has.
type references struct {
	orders       int // as the last picture had it, or 0 if there is nothing to go by
	held, absent []int
	doubt        int // for how many more pictures a gap would show that one was built on a missing one
}

// lateGap is how many pictures later a gap may show. Matroska has no decoding timestamps, and ffmpeg's guesses lag by the B-frames.
const lateGap = 4

// lacks takes the next picture, and reports whether it is built on one that went missing at a gap in the timestamps.
// Elsewhere a stream is believed, since some name pictures that they never sent.
func (r *references) lacks(s slice, key, gap bool) (lacking bool) {
	was := *r
	if *r = (references{}); !s.Names {
		return false
	}
	known := !key && s.Orders == was.orders
	if r.orders, r.held = s.Orders, []int{s.Order}; known {
		lacking, r.doubt = gap && was.doubt > 0, max(was.doubt-1, 0)
	}
	for _, named := range s.Named {
		unknown := known && !slices.Contains(was.held, named.Order)
		switch missing := unknown && (gap || slices.Contains(was.absent, named.Order)); {
		case missing && !named.Used:
			r.absent = append(r.absent, named.Order)
			continue
		case missing:
			lacking = true
		case unknown && named.Used:
			r.doubt = lateGap
		}
		r.held = append(r.held, named.Order)
	}
	if lacking {
		r.doubt = 0
	}
	return lacking
}

// keyLacks reports whether the next picture, a keyframe, names a missing one. Those that lead it may be built on that.
func (r *references) keyLacks(s slice) bool {
	return s.Orders == r.orders && slices.ContainsFunc(s.Named, func(named reference) bool { return !slices.Contains(r.held, named.Order) })
}
