package history

import (
	"cmp"
	"slices"
)

// Interval is a time between two Unix milliseconds, each by the clock of the relay that noted it.
type Interval struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

func (i Interval) length() int64 { return i.To - i.From }

// within returns what two Intervals share. Its length is negative if that is nothing.
func (i Interval) within(o Interval) Interval { return Interval{max(i.From, o.From), min(i.To, o.To)} }

// Times is Intervals in order, of which no two touch. No method changes one.
type Times []Interval

func (t Times) union(more ...Interval) (all Times) {
	sorted := slices.Concat(t, more)
	slices.SortFunc(sorted, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
	for _, i := range sorted {
		if n := len(all); n > 0 && i.From <= all[n-1].To {
			all[n-1].To = max(all[n-1].To, i.To)
		} else if i.length() > 0 {
			all = append(all, i)
		}
	}
	return all
}

func (t Times) within(bounds Interval) (inside Times) {
	for _, i := range t {
		if i = i.within(bounds); i.length() > 0 {
			inside = append(inside, i)
		}
	}
	return inside
}

// holes returns what t leaves of an Interval.
func (t Times) holes(of Interval) (holes Times) {
	for _, i := range append(t.within(of), Interval{of.To, of.To}) {
		if i.From > of.From {
			holes = append(holes, Interval{of.From, i.From})
		}
		of.From = i.To
	}
	return holes
}

func (t Times) covers(i Interval) bool {
	at, _ := slices.BinarySearchFunc(t, i.To, func(held Interval, to int64) int { return cmp.Compare(held.To, to) })
	return at < len(t) && t[at].From <= i.From
}

func (t Times) less(other Times) (rest Times) {
	if len(other) == 0 {
		return t
	}
	for _, i := range t {
		if !other.covers(i) {
			rest = append(rest, other.holes(i)...)
		}
	}
	return rest
}
