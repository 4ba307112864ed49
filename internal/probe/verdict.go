package probe

import (
	"math"

	"github.com/steadycast/steadycast/internal/units"
)

// scouted takes a scout: it raises the floor, or has met the link's limit.
func (t *Trial) scouted(r Reading) {
	if r.Overflow != 0 && r.Overflow < t.Rate/3 && !t.Audit {
		t.verdict = Verdict{Answer: No, Capacity: r.Delivered(), Saturated: true}
		return
	}
	if r.Overflow != 0 && t.Deep && r.Slope < 0.1 && !r.Queued {
		t.verdict.Capacity = t.Rate * drainSpeed // a small bucket: measure it properly
		return
	}
	if math.IsInf(r.Error, 1) {
		t.stretch += shortest / 2
		return
	}
	// A thin link has no room for a second look, and a reading that agrees with the last needs none.
	if d := r.Delivered(); !t.Audit && r.Slope > 1.5*r.Error+t.Tolerance/2 && d < t.Limit.Times(1.1) && d > t.Limit.Times(0.9) && d < t.Rate/2 {
		t.verdict = Verdict{Answer: No, Capacity: d, Saturated: true}
		return
	}
	if t.Contested && r.Slope < t.Tolerance {
		t.verdict.Capacity = max(t.verdict.Capacity, r.Sent)
		return
	}
	t.rises = max(0, t.rises+r.Slope/r.Error-chanceRise)
	if r.Overflow == 0 && r.Slope < 3*r.Error+0.02 && (t.rises < maxRises || r.Slope < 0.1) {
		t.verdict.Capacity = max(t.verdict.Capacity, r.Sent.Times(1/(1+max(r.Slope+r.Error/2, 0))))
		t.scoutedGoal = t.train.Rate >= t.goal() && r.Slope+r.Error < 0.25
		if t.train.Rate >= t.goal() && !t.scoutedGoal {
			t.stretch += shortest / 2 // the rise may be noise, and the same scout again would not tell
		}
		return
	}
	if t.Deep && t.Question.Policed && r.Delivered() > t.Rate {
		t.scoutedGoal = true // whatever that was, the policer is still to be measured
		return
	}
	if t.stretch == 0 && r.Overflow == 0 && (r.Error > 0.2 || t.Deep && r.Delivered() > t.Rate && r.Slope < 5*r.Error) {
		t.stretch = shortest / 2 // one lump of jitter can do as much: look again
		return
	}
	t.saturated(r)
}

// drained takes the long train that looks for a policer.
func (t *Trial) drained(r Reading) {
	t.bucket.draw(t.train.first.At, r, t.Rate, t.Video)
	switch {
	case t.train.risen || r.Slope > 3*r.Error+0.02:
		t.saturated(r)
	case r.Overflow >= t.Rate && t.Audit && t.Question.Policed:
		t.policed(r.Overflow)
	case r.Overflow != 0 && !t.callable(r, 1.5): // try again, while the bucket is empty
		if rate, err := t.spills.add(&t.train.overflow); err < precision {
			t.policed(rate)
		}
	case r.Overflow != 0 && !t.Question.Policed && (r.Queued || t.train.overflow.began.Sub(t.train.first.At) < atOnce):
		t.suspected = r.Overflow
	case r.Overflow >= t.Rate && t.surprising() && t.holds == 0:
		t.holds++
	case r.Overflow != 0:
		t.policed(r.Overflow)
	case r.Length > t.drainFor()*2/3:
		t.verdict = Verdict{Answer: Yes, Capacity: r.Delivered()}
	case t.bucket.drawn > t.drainFor()*2/3:
		t.verdict = Verdict{Answer: Yes, Capacity: t.Rate} // a faster policer would have refilled between the trains
	case t.cut && !t.Question.Policed && !t.Failed && !t.surprising():
		// A relay that is held up several times a second can never empty a bucket. Most
		// links have none, and one that has will soon show it.
		if t.cutDrains++; t.cutDrains >= maxCutDrains && r.Delivered().Times(1-2*min(r.Error, 1)) > t.Rate {
			t.verdict = Verdict{Answer: Yes, Capacity: t.Rate, Unsought: true}
		}
	}
}

// checked takes the even train that follows a drain which overflowed at once.
func (t *Trial) checked(r Reading) {
	suspected := t.suspected
	switch t.suspected = 0; {
	case r.Slope > 3*r.Error+0.02 || r.Full:
		t.saturated(r)
	case r.Overflow != 0 && r.Overflow < suspected.Times(1.15) && !r.Queued:
		t.policed(suspected)
	case r.Overflow != 0 || r.Length > checkFor*2/3 && !r.Lossy:
		t.Deep, t.verdict = false, Verdict{Capacity: r.Delivered(), Brittle: true}
	case r.Lossy:
		t.policed(suspected)
	}
}

// surprising reports whether a yes would go against what was found last time. Such
// a link is asked again and again, and must not be able to say yes by chance.
func (t *Trial) surprising() bool { return t.Limit != 0 && t.Limit < t.Rate }

// policed answers by a policer's rate.
func (t *Trial) policed(rate units.Bitrate) {
	t.verdict = Verdict{Answer: No, Capacity: rate, Saturated: true, Policed: true}
	if rate.Times(1+flat) >= t.Rate {
		t.verdict.Answer = Yes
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
		t.verdict.Policed = t.verdict.Policed || r.Overload() > 0.5 && r.Slope+3*r.Error < 0.05 && !r.Queued
		r.Slope, r.Error = r.Overload(), max(precision, t.train.overflow.error())
	}
	if math.IsInf(r.Error, 1) || r.Sent < t.Rate.Times(0.97) {
		return
	}
	excess := r.Slope - t.Tolerance
	t.verdict.Scatter = r.Scatter
	t.weight += 1 / (r.Error * r.Error)
	t.slope += excess / (r.Error * r.Error)
	mean, err := t.slope/t.weight, 1/math.Sqrt(t.weight)

	chancy := t.surprising() && r.Error > precision && t.holds < 2
	yes := mean < max(flat, err/2) && mean+2*err < 0.03 && !chancy
	no := mean > max(flat, 2*err)
	if t.Audit {
		yes = excess < max(flat, 1.5*min(r.Error, precision)) && r.Error < 3*precision
		no = mean > max(flat, 3.5*err) && t.holds >= 3
	}
	if t.Contested {
		// Whenever TCP backs off a train reads far too well, so one is never enough.
		t.counted++
		t.verdict.Share = mean + t.Tolerance
		yes, no = mean < -err/2 && t.counted >= 2 && (mean < -2*err || t.counted >= 3), mean > 1.5*err && t.counted >= 2
		if t.Audit {
			yes, no = yes && mean < -err, mean > 2*err && t.counted >= 3
		}
		yes = yes && (!t.Unlikely || t.counted >= 4 && mean < -2*err)
	}
	switch {
	case yes:
		t.verdict.Answer, t.verdict.Capacity = Yes, max(t.verdict.Capacity, t.Rate)
	case no:
		t.verdict.Answer, t.verdict.Capacity, t.verdict.Saturated = No, r.Delivered(), true
	}
}
