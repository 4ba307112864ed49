package history

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A viewing has no Span for the times in which no relay served its viewer, nor for those of which a record is lacking.

// longestMove is the most that sampling alone leaves between two sessions that followed each other.
const longestMove = 2500

// surroundings is what else is known of a viewing's time.
type surroundings struct {
	watching Times // its player was on some camera
	doubted  Times // some relay's record is lacking
}

// unserved reports whether a hole between two Spans is known to be a time without a relay.
func (s surroundings) unserved(hole Interval) bool { return len(s.doubted.within(hole)) == 0 }

// visits sorts one player's Spans of one camera, and cuts them wherever it had left that camera.
func (s surroundings) visits(spans []placed) (visits [][]placed) {
	slices.SortFunc(spans, func(a, b placed) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	first, latest := 0, spans[0]
	for i, span := range spans {
		hole := Interval{latest.To, span.From}
		// A search for one camera does not see the others. But a viewer whose link fails is unheard before it is gone.
		hungUp := hole.length() > longestMove && latest.Why != control.NoLease && s.unserved(hole)
		if hungUp || hole.length() > 0 && len(s.watching.within(hole)) > 0 {
			visits, first = append(visits, spans[first:i]), i
		}
		if span.To >= latest.To {
			latest = span
		}
	}
	return append(visits, spans[first:])
}

// Unexplained returns, in order, at most so many of the players whose Viewings have time with no record. They may have been on another camera.
func Unexplained(viewings []Viewing, most int) (players []string) {
	longest := slices.SortedFunc(slices.Values(viewings), func(a, b Viewing) int { return cmp.Compare(b.Ms[Unknown], a.Ms[Unknown]) })
	for _, v := range longest[:min(most, len(longest))] {
		if v.Ms[Unknown] > 0 {
			players = append(players, Refer(v.ID).player)
		}
	}
	slices.Sort(players)
	return slices.Compact(players)
}

// unrecorded returns the Period of a hole that follows a Span.
func (s surroundings) unrecorded(hole Interval, after Span) Period {
	if after.Why == control.NoLease && s.unserved(hole) {
		return Period{hole, Stopped, after.reason(), nil}
	}
	return Period{hole, Unknown, noRecord, nil}
}
