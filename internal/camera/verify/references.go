package verify

import "slices"

// H.265 does not count its pictures, but each names all the earlier ones that a decoder is to keep (§8.3.2).
// So one that names what the picture before it neither was nor named shows a loss.

// references follows which pictures our decoder has.
type references struct {
	orders       int // as the last picture had it, or 0 if there is nothing to go by
	held, absent []int
}

// lacks takes the next picture, and reports whether it is built on one that did not come.
// Unless it is heeded, one that it newly names is taken to be there.
func (r *references) lacks(s slice, key, heeded bool) (lacking bool) {
	was := *r
	if *r = (references{}); !s.Names {
		return false
	}
	known := !key && s.Orders == was.orders
	r.orders, r.held = s.Orders, []int{s.Order}
	for _, named := range s.Named {
		unknown := known && !slices.Contains(was.held, named.Order)
		missing := unknown && (heeded || slices.Contains(was.absent, named.Order))
		if missing && !named.Used {
			r.absent = append(r.absent, named.Order)
			continue
		}
		lacking = lacking || missing
		r.held = append(r.held, named.Order)
	}
	return lacking
}

// keyLacks reports whether the next picture, a keyframe, names a missing one. Those that lead it may be built on that.
func (r *references) keyLacks(s slice) bool {
	return s.Orders == r.orders && slices.ContainsFunc(s.Named, func(named reference) bool { return !slices.Contains(r.held, named.Order) })
}
