package camera

import (
	"math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// H.265 does not count its pictures, but each names all the earlier ones that a decoder is to keep (§8.3.2).
// So one that names what the picture before it neither was nor named shows a loss.

// reference is a picture that another names.
type reference struct {
	order int
	used  bool // by that one, and not only kept for a later
}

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
	if *r = (references{}); !s.names {
		return false
	}
	known := !key && s.orders == was.orders
	if r.orders, r.held = s.orders, []int{s.order}; known {
		lacking, r.doubt = gap && was.doubt > 0, max(was.doubt-1, 0)
	}
	for _, named := range s.named {
		unknown := known && !slices.Contains(was.held, named.order)
		switch missing := unknown && (gap || slices.Contains(was.absent, named.order)); {
		case missing && !named.used:
			r.absent = append(r.absent, named.order)
			continue
		case missing:
			lacking = true
		case unknown && named.used:
			r.doubt = lateGap
		}
		r.held = append(r.held, named.order)
	}
	if lacking {
		r.doubt = 0
	}
	return lacking
}

// keyLacks reports whether the next picture, a keyframe, names a missing one. Those that lead it may be built on that.
func (r *references) keyLacks(s slice) bool {
	return s.orders == r.orders && slices.ContainsFunc(s.named, func(named reference) bool { return !slices.Contains(r.held, named.order) })
}

// readReferences follows H.265 §7.3.6.1 and §7.3.7, from just after a picture's order.
// It returns false for a set that the header derives from another, as few do.
func readReferences(f fields, s slice, sets []*h265.SPS_ShortTermRefPicSet) (named []reference, ok bool) {
	name := func(distance int, used bool) {
		named = append(named, reference{(s.order + distance) & (s.orders - 1), used})
	}
	if inSPS := f.fixed(1) == 1; inSPS {
		n := f.fixed(uint32(bits.Len(uint(max(len(sets), 1) - 1))))
		if f.bad || n >= len(sets) {
			return nil, false
		}
		for i, distance := range sets[n].DeltaPocS0 {
			name(int(distance), sets[n].UsedByCurrPicS0Flag[i])
		}
		for i, distance := range sets[n].DeltaPocS1 {
			name(int(distance), sets[n].UsedByCurrPicS1Flag[i])
		}
		return named, true
	}
	if derived := len(sets) > 0 && f.fixed(1) == 1; derived {
		return nil, false
	}
	before, after := f.golomb(), f.golomb()
	if max(before, after) > mostReordered {
		return nil, false
	}
	for _, side := range []struct{ pictures, way int }{{before, -1}, {after, 1}} {
		for n, distance := 0, 0; n < side.pictures; n++ {
			distance += side.way * (f.golomb() + 1)
			name(distance, f.fixed(1) == 1)
		}
	}
	return named, !f.bad
}
