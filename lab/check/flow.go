package check

import (
	"fmt"
	"time"
)

// unexcused returns the time in which base_flows has a say about freezes: what
// is counted, less what failover judges and any wait for a deaf camera's keyframe.
func (v *viewer) unexcused() Times {
	var waits Times
	for _, w := range v.watches {
		limit := pictureLimit + w.camera.keyframeWait()
		for _, feasible := range v.feasible.within(w.From, w.To) {
			waits = append(waits, Span{feasible.From, feasible.From + limit})
		}
		for _, fall := range v.falls {
			if w.has(fall) {
				waits = append(waits, Span{fall, fall + limit})
			}
		}
	}
	return v.counted.less(waits, v.blamed)
}

// calm returns the time that is steady and undisturbed, in which nothing may freeze.
func (v *viewer) calm() Times {
	judged := v.unexcused()
	if v.reading == stricter {
		// A hop's 2 s are for the first frame, and end when that comes.
		var early Times
		for _, fz := range v.freezes {
			w := fz.watch
			early.addIf(fz.before == nil, Span{fz.To, min(w.To, w.From+pictureLimit+w.camera.keyframeWait())})
		}
		judged = union(judged, early.and(v.feasible).less(v.blamed))
	}
	return judged.and(v.steady).less(v.disturbed())
}

// judgeFlow holds base_flows.
func (v *viewer) judgeFlow() {
	tally, calm := v.cases(BaseFlows), v.calm()
	tally.checked += int64(len(calm) + len(v.falls))
	for _, w := range v.watches {
		tally.checked += int64(len(v.feasible.within(w.From, w.To)))
	}
	for i := range v.freezes {
		fz := &v.freezes[i]
		if !v.judgeWait(fz) && len(fz.overdue(calm)) > 0 {
			tally.fail(calm.within(fz.From, fz.To)[0].From, "froze for %s (limit %s) on a steady link that lost nothing, %s", brief(fz.Length()), brief(fz.limit), fz.between())
		}
	}

	impaired := v.unexcused().and(v.impaired).less(v.harsh)
	if len(impaired) == 0 {
		return
	}
	tally.checked++
	if frozen := v.frozen().and(impaired); 100*frozen.length() > impaired.length() {
		worst := frozen.longest()
		tally.fail(worst.From, "was frozen for %s of %s under loss or cross traffic (%s), in %d freezes, of which this was the longest: %s",
			brief(frozen.length()), brief(impaired.length()), percent(frozen.length(), impaired.length()), len(frozen), brief(worst.Length()))
	}
}

// judgeWait holds the 2 s limits, and reports whether the freeze broke one.
// The clock runs from the freeze's start or from becoming feasible, whichever
// is later; or from the fall in capacity that brought the freeze on.
func (v *viewer) judgeWait(fz *freeze) (broke bool) {
	limit := pictureLimit + fz.watch.camera.keyframeWait()
	for _, s := range v.feasible.within(fz.From, fz.To).less(v.blamed) {
		from, since := s.From, "its last frame"
		switch fall, fell := v.fallBefore(fz, limit); {
		case s.From > fz.From:
			since = "becoming feasible"
		case fz.before == nil:
			since = "asking for " + fz.watch.camera.Name
		case fell:
			from, since = fall, "a fall in capacity"
		}
		if s.To-from > limit {
			v.cases(BaseFlows).fail(from, "had no picture %s after %s, %s", brief(s.To-from), since, fz.between())
			broke = true
		}
	}
	return broke
}

// fallBefore returns the last fall in capacity that a freeze began within limit
// of. A trace falls all the time, so there it must be one that no frame got past.
func (v *viewer) fallBefore(fz *freeze, limit time.Duration) (last time.Duration, found bool) {
	if fz.before == nil {
		return 0, false
	}
	earliest := fz.From + fz.limit - limit
	if v.harsh.has(fz.From) {
		earliest = fz.before.last.captured
	}
	for _, fall := range v.falls {
		if fall > earliest && fall <= fz.From && fall >= max(last, fz.watch.From) && v.feasible.covers(fall, fz.From) {
			last, found = fall, true
		}
	}
	return last, found
}

// between says what was shown on either side of a freeze.
func (f *freeze) between() string {
	before, after := "its request", "the end of its watch"
	if f.before != nil {
		before = layerName(f.before.layer)
	}
	if r := f.after; r != nil {
		kind := "delta frame"
		if r.first.keyframe {
			kind = "keyframe"
		}
		after = fmt.Sprintf("a %d-byte %s of layer %d from relay %d", r.first.size, kind, r.layer, r.source.relay)
	}
	return "between " + before + " and " + after
}
