package verify

import "cmp"

// reaches tells a picture of H.264 whose number has only wrapped from one that follows a lost IDR picture.
// That one has fewer references to choose from (§8.2.1), so an encoder that uses several lists fewer.
type reaches struct {
	counting bool // from an IDR picture, with nothing lost
	since    int  // reference pictures, with it

	trims, overreaches bool // its lists have been seen to name no more than there are, or to name more
	least              int  // of the lists that could have been longer
	listed             bool // the last reference picture had one, as an intra picture has not
}

// wrapped reports whether a picture names one from before any IDR picture that its number could count from.
func (r *reaches) wrapped(s slice) bool { return r.trims && !r.overreaches && s.Reach > s.Number }

// restarted reports whether a picture names as few as the stream does only after an IDR picture, though none has lately come.
func (r *reaches) restarted(s slice) bool {
	const full = MostReordered - 2 // x264's copies for weights can push the oldest out of a list that goes so far
	return r.counting && r.listed && r.since >= s.Numbers && 0 < s.Reach && s.Reach == s.Number && s.Reach < min(r.least, full)
}

// note takes the next picture, and whether a loss may have come before it.
func (r *reaches) note(s slice, key, lost bool) {
	switch {
	case key:
		r.counting, r.since = s.IDR, 0
	case lost:
		r.counting = false
	case !r.counting || s.Reach == 0:
	case s.Reach >= r.since:
		r.trims, r.overreaches = r.trims || r.since == 1, r.overreaches || s.Reach > r.since
	default:
		r.least = min(cmp.Or(r.least, s.Reach), s.Reach)
	}
	if s.Reference {
		r.since, r.listed = r.since+1, s.Reach > 0
	}
}
