package probe

import "math"

// scouted takes a scout: it raises the floor, or has met the link's limit.
func (t *Trial) scouted(r Reading) {
	if r.Overflow != 0 && t.Deep && r.Slope < 0.1 {
		t.verdict.Capacity = t.Rate * drainSpeed // a small bucket: measure it properly
		return
	}
	if math.IsInf(r.Error, 1) {
		t.stretch += shortest / 2
		return
	}
	// A thin link has no room for a second look, and a reading that agrees with the last needs none.
	if d := r.Delivered(); !t.Contested && !t.Audit && r.Slope > 1.5*r.Error && d < t.Limit.Times(1.1) && d > t.Limit.Times(0.9) && d < t.Rate/2 {
		t.verdict = Verdict{Answer: No, Capacity: d, Saturated: true}
		return
	}
	if t.Contested && r.Slope < t.Tolerance {
		t.verdict.Capacity = max(t.verdict.Capacity, r.Sent)
		return
	}
	if r.Overflow == 0 && r.Slope < 3*r.Error+0.02 {
		t.verdict.Capacity = max(t.verdict.Capacity, r.Sent.Times(1/(1+max(r.Slope+r.Error/2, 0))))
		t.scoutedGoal = t.train.Rate >= t.goal() && r.Slope+r.Error < 0.25
		if t.train.Rate >= t.goal() && !t.scoutedGoal {
			t.stretch += shortest / 2 // the rise may be noise, and the same scout again would not tell
		}
		return
	}
	if t.stretch == 0 && r.Overflow == 0 && r.Error > 0.2 {
		t.stretch = shortest / 2 // one lump of jitter can do as much: look again
		return
	}
	t.saturated(r)
}

// drained takes the long train that looks for a policer.
func (t *Trial) drained(r Reading) {
	switch {
	case t.train.risen || r.Slope > 3*r.Error+0.02:
		t.saturated(r)
	case r.Overflow != 0 && !t.callable(r, 1.5): // try again, while the bucket is empty
	case r.Overflow != 0:
		t.verdict = Verdict{Answer: No, Capacity: r.Overflow, Saturated: true, Policed: true}
		if r.Overflow.Times(1+flat) >= t.Rate {
			t.verdict.Answer = Yes
		}
	case r.Length > drainFor*2/3:
		t.verdict = Verdict{Answer: Yes, Capacity: r.Delivered()}
	}
}

// saturated takes a train that found the link's limit, which is then a queue
// and not a policer.
func (t *Trial) saturated(r Reading) {
	t.Deep = false
	t.verdict.Capacity, t.verdict.Saturated = r.Delivered(), true
	if atMost := r.Delivered().Times(1 + 2*min(r.Error, 1)/(1+max(r.Slope, 0))); !t.Audit && atMost < t.Rate.Times(0.96) {
		t.verdict.Answer = No
	}
}

// held takes a train at the rate in question, and weighs it with those before.
func (t *Trial) held(r Reading) {
	t.holds++
	if t.Contested && (r.Slope < -r.Error || r.Lossy && r.Slope < t.Tolerance) {
		return // it met TCP's queue falling, or at its fullest, which says nothing of the link's rate
	}
	if r.Overflow != 0 && !t.Contested {
		// So much too fast, any queue would have been seen to rise before it overflowed.
		t.verdict.Policed = t.verdict.Policed || r.Overload() > 0.5 && r.Slope+3*r.Error < 0.05
		r.Slope, r.Error = r.Overload(), max(precision, t.train.overflow.error())
	}
	if math.IsInf(r.Error, 1) || r.Sent < t.Rate.Times(0.97) {
		return
	}
	excess := r.Slope - t.Tolerance
	t.weight += 1 / (r.Error * r.Error)
	t.slope += excess / (r.Error * r.Error)
	mean, err := t.slope/t.weight, 1/math.Sqrt(t.weight)

	yes := mean < max(flat, err/2) && mean+2*err < 0.03
	no := mean > max(flat, 2*err)
	if t.Audit {
		yes = excess < max(flat, 1.5*r.Error) && r.Error < 3*precision
		no = mean > max(flat, 3.5*err) && t.holds >= 3
	}
	if t.Contested {
		// Whenever TCP backs off a train reads far too well, so one is never enough.
		t.counted++
		yes, no = mean < 0 && t.counted >= 2, mean > 1.5*err && t.counted >= 2 && (t.counted >= 3 || !t.Audit)
	}
	switch {
	case yes:
		t.verdict.Answer, t.verdict.Capacity = Yes, max(t.verdict.Capacity, t.Rate)
	case no:
		t.verdict.Answer, t.verdict.Capacity, t.verdict.Saturated = No, r.Delivered(), true
	}
}
