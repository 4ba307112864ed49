package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Fetch is a question for one relay, the Holder, about what another or itself recorded.
type Fetch struct {
	Holder, Of session.Address
	Interval
}

// Plan returns whom to ask about a time, given what each relay that answers holds. A copy is asked for only where it fills a hole.
// Where none does, each holder is asked for its Fragments.
func Plan(holdings, fragments map[session.Address]Holdings, during Interval) (plan []Fetch) {
	planned := Holdings{}
	ask := func(holder, of session.Address, has Times) (fills Times) {
		if fills = has.within(during).less(planned[of]); len(fills) > 0 {
			plan = append(plan, Fetch{holder, of, Interval{fills[0].From, fills[len(fills)-1].To}})
		}
		return fills
	}
	holders := slices.Sorted(maps.Keys(holdings))
	for _, holder := range holders {
		planned.Add(holder, ask(holder, holder, holdings[holder][holder]))
	}
	for _, holder := range holders {
		for _, of := range slices.Sorted(maps.Keys(holdings[holder])) {
			planned.Add(of, ask(holder, of, holdings[holder][of]))
		}
	}
	for _, holder := range holders {
		for _, of := range slices.Sorted(maps.Keys(fragments[holder])) {
			ask(holder, of, fragments[holder][of])
		}
	}
	return plan
}

// Add notes more times for which all of a relay's Parts are at hand.
func (h Holdings) Add(relay session.Address, times Times) { h[relay] = h[relay].union(times...) }

// Gap is a time for which an answer lacks a relay's record.
type Gap struct {
	Relay session.Address `json:"relay"`
	Interval
	Reason string `json:"reason"`
}

// Gaps returns what the Holdings lack of a time, for each relay that they name.
func (h Holdings) Gaps(during Interval, answered func(session.Address) bool) []Gap {
	gaps := []Gap{}
	for _, relay := range slices.Sorted(maps.Keys(h)) {
		reason := "it does not answer, and no other relay gave a copy"
		if answered(relay) {
			reason = "it was not running then, or does not have its record"
		}
		for _, hole := range h[relay].holes(during) {
			gaps = append(gaps, Gap{relay, hole, reason})
		}
	}
	return gaps
}

// UntilRemoval ends each Gap when its relay was removed, if it was. The operator's word is that it has had no viewers since.
func UntilRemoval(gaps []Gap, removedAt map[session.Address]int64) []Gap {
	for i, g := range gaps {
		if at, removed := removedAt[g.Relay]; removed {
			gaps[i].To = min(g.To, at)
		}
	}
	return slices.DeleteFunc(gaps, func(g Gap) bool { return g.length() <= 0 })
}

// Answer is what operators are told.
type Answer struct {
	Interval
	Viewings []Viewing `json:"viewings"`
	Total    int       `json:"total"`
	// Complete says that there are no Gaps, and no Caveats.
	Complete bool     `json:"complete"`
	Gaps     []Gap    `json:"gaps"`
	Caveats  []string `json:"caveats"` // what else it may lack
}

// NameSilentRelays says, of each time that a viewing has no record of, if the relay that it was on has a Gap then.
func (a *Answer) NameSilentRelays() {
	for i := range a.Viewings {
		v := &a.Viewings[i]
		for j := 1; j < len(v.Periods); j++ {
			hole, before := &v.Periods[j], v.Periods[j-1].Sent
			if hole.Picture != Unknown || before == nil {
				continue
			}
			at := slices.IndexFunc(a.Gaps, func(g Gap) bool { return g.Relay == before.Relay && g.within(hole.Interval).length() > 0 })
			if at < 0 {
				continue
			}
			hole.Reason = fmt.Sprintf("not known: its relay %s may have died: %s", before.Relay, a.Gaps[at].Reason)
			if v.Reason == noRecord {
				v.Reason = hole.Reason
			}
		}
	}
}

// EdgesLeftOut is the one caveat that takes nothing from the viewings that an Answer has, since no player moves between an edge and its cluster.
const EdgesLeftOut = "viewings on an edge are left out; ask one of its own relays"

// Doubted returns the times for which the Answer's viewings may lack something.
func (a Answer) Doubted() (times Times) {
	if slices.ContainsFunc(a.Caveats, func(caveat string) bool { return caveat != EdgesLeftOut }) {
		return Times{a.Interval}
	}
	for _, g := range a.Gaps {
		times = append(times, g.Interval)
	}
	return times.union()
}
