package check

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// forever is later than any run ends, and still safe to add to.
const forever = time.Duration(1 << 60)

// Span is the time from From up to, and not including, To.
type Span struct{ From, To time.Duration }

// Length returns how long s lasts.
func (s Span) Length() time.Duration { return s.To - s.From }

func (s Span) has(t time.Duration) bool { return s.From <= t && t < s.To }

// Times is a set of instants: spans in order, no two of which touch. The terms
// of the promises are such sets, and most promises are a line of set algebra.
type Times []Span

// add appends a span that starts no earlier than the last one did.
func (ts *Times) add(from, to time.Duration) {
	switch n := len(*ts); {
	case to <= from:
	case n > 0 && from <= (*ts)[n-1].To:
		(*ts)[n-1].To = max((*ts)[n-1].To, to)
	default:
		*ts = append(*ts, Span{from, to})
	}
}

// insert adds a span that may start anywhere. It is cheap near the end.
func (ts *Times) insert(s Span) {
	i := ts.search(s.From - 1)
	*ts = append((*ts)[:i], union((*ts)[i:], Times{s})...)
}

// addIf adds s if holds is true.
func (ts *Times) addIf(holds bool, s Span) {
	if holds {
		ts.add(s.From, s.To)
	}
}

// union returns the instants in any of sets, whose spans may be in any order.
func union(sets ...Times) (all Times) {
	spans := slices.Concat(sets...)
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		all.add(s.From, s.To)
	}
	return all
}

// following returns the time within d after any of moments.
func following(moments []time.Duration, d time.Duration) Times {
	spans := make(Times, len(moments))
	for i, t := range moments {
		spans[i] = Span{t, t + d}
	}
	return union(spans)
}

// and returns the instants that are in both sets.
func (ts Times) and(other Times) (both Times) {
	for len(ts) > 0 && len(other) > 0 {
		both.add(max(ts[0].From, other[0].From), min(ts[0].To, other[0].To))
		if ts[0].To < other[0].To {
			ts = ts[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// less returns the instants of ts that are in none of others.
func (ts Times) less(others ...Times) Times {
	var outside Times
	from := -forever
	for _, s := range union(others...) {
		outside.add(from, s.From)
		from = s.To
	}
	outside.add(from, forever)
	return ts.and(outside)
}

// within returns the instants of ts from from up to to.
func (ts Times) within(from, to time.Duration) Times {
	return ts[ts.search(from):].and(Times{{from, to}})
}

// heldFor returns the instants by which ts has held without a break for d.
func (ts Times) heldFor(d time.Duration) (held Times) {
	for _, s := range ts {
		held.add(s.From+d, s.To)
	}
	return held
}

func (ts Times) has(t time.Duration) bool {
	i := ts.search(t)
	return i < len(ts) && ts[i].has(t)
}

// covers reports whether every instant from from up to to is in ts.
func (ts Times) covers(from, to time.Duration) bool {
	return ts.within(from, to).length() == to-from
}

// search returns the index of the first span that ends after t.
func (ts Times) search(t time.Duration) int {
	return sort.Search(len(ts), func(i int) bool { return ts[i].To > t })
}

func (ts Times) length() (total time.Duration) {
	for _, s := range ts {
		total += s.Length()
	}
	return total
}

// longest returns the longest span, or the zero Span.
func (ts Times) longest() (longest Span) {
	for _, s := range ts {
		if s.Length() > longest.Length() {
			longest = s
		}
	}
	return longest
}
