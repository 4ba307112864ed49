package share

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// tally is the one message on the Bus: what a group's members on one relay add up
// to. Its size does not depend on how many they are.
type tally struct {
	Relay   session.Address `json:"relay"`
	Members int             `json:"members"`
	Doubt   bool            `json:"doubt,omitempty"` // one of them needs every ramp
	Lagging bool            `json:"lagging,omitempty"`

	// Of one ramp: how many took part, how many found the link full, and the median of where.
	Ramp  int64         `json:"ramp,omitempty"`
	Read  int           `json:"read,omitempty"`
	Full  int           `json:"full,omitempty"`
	Level units.Bitrate `json:"level,omitempty"`
	// Policed is how many of those found it dropping packets, and Passed the sum of what they saw get through.
	Policed int           `json:"policed,omitempty"`
	Passed  float64       `json:"passed,omitempty"`
	Agreed  int           `json:"agreed,omitempty"` // with the median of all relays
	Sent    units.Bitrate `json:"sent,omitempty"`   // to them all, at that moment

	// Taken is the capacity that their layers need. Hungry is how many want more
	// than the fair share, and Content what the rest need.
	Taken   units.Bitrate `json:"taken,omitempty"`
	Hungry  int           `json:"hungry,omitempty"`
	Content units.Bitrate `json:"content,omitempty"`
	// Edge is the most that any of their fair layers needs.
	Edge units.Bitrate `json:"edge,omitempty"`
	// Holders is how many have leftovers, and Step the least that would lift another by a layer.
	Holders int           `json:"holders,omitempty"`
	Step    units.Bitrate `json:"step,omitempty"`
	// Queue is what a witness has found the bottleneck to have.
	Queue queue `json:"queue,omitempty"`

	age int // in turns
}

// queue is a kind of bottleneck. A fair queue would squeeze leftovers out in every ramp, so it has none.
type queue uint8

const (
	unknownQueue queue = iota
	oneQueue
	fairQueue
)

// plausible keeps a peer's mistake from overflowing the sums.
func (t *tally) plausible() bool {
	const mostMembers, mostRate = 1 << 20, 100_000 * units.Gbps
	counts, rates := []int{t.Members, t.Read, t.Full, t.Policed, t.Agreed, t.Hungry, t.Holders}, []units.Bitrate{t.Level, t.Sent, t.Taken, t.Content, t.Step, t.Edge}
	return t.Relay != "" && t.Passed >= 0 && t.Passed <= 2*float64(t.Policed) &&
		slices.Min(counts) >= 0 && slices.Max(counts) <= mostMembers && slices.Min(rates) >= 0 && slices.Max(rates) <= mostRate
}

// tallies has one for each relay, in order of address.
type tallies []tally

// of returns a relay's tally, which it makes if need be.
func (ts *tallies) of(relay session.Address) *tally {
	at, known := slices.BinarySearchFunc(*ts, relay, func(t tally, a session.Address) int { return cmp.Compare(t.Relay, a) })
	if !known {
		*ts = slices.Insert(*ts, at, tally{Relay: relay})
	}
	return &(*ts)[at]
}

// sum adds them up, and of the ramps only the one with that number.
func (ts tallies) sum(ramp int64) (s tally) {
	for _, t := range ts {
		s.Members, s.Doubt, s.Taken = s.Members+t.Members, s.Doubt || t.Doubt, s.Taken+t.Taken
		s.Hungry, s.Content, s.Holders = s.Hungry+t.Hungry, s.Content+t.Content, s.Holders+t.Holders
		s.Edge, s.Queue, s.Lagging = max(s.Edge, t.Edge), max(s.Queue, t.Queue), s.Lagging || t.Lagging
		if t.Ramp == ramp {
			s.Policed, s.Passed = s.Policed+t.Policed, s.Passed+t.Passed
			s.Read, s.Full, s.Agreed, s.Sent = s.Read+t.Read, s.Full+t.Full, s.Agreed+t.Agreed, s.Sent+t.Sent
		}
	}
	return s
}

// level returns the median of the rates at which a ramp's readers found the link full,
// or zero if most did not. No minority can move it far, whatever it reports.
func (ts tallies) level(ramp int64) units.Bitrate {
	total := ts.sum(ramp)
	if 2*total.Full <= total.Read {
		return 0
	}
	below := 0
	for _, t := range slices.SortedFunc(slices.Values(ts), func(t, u tally) int { return cmp.Compare(t.Level, u.Level) }) {
		if t.Ramp == ramp {
			below += t.Full
		}
		if 2*below > total.Full {
			return t.Level
		}
	}
	return 0
}

// whose returns the relay whose turn it is, among those that are able to act.
func (ts tallies) whose(turn int64, able func(tally) bool) session.Address {
	players := slices.DeleteFunc(slices.Clone(ts), func(t tally) bool { return !able(t) })
	if len(players) == 0 {
		return ""
	}
	return players[uint64(turn)%uint64(len(players))].Relay
}

// fairShare returns the max-min fair share of a capacity, given who was content with the
// last. Repeated, it settles in a step or two, and never overshoots.
func (t *tally) fairShare(capacity units.Bitrate) units.Bitrate {
	even := capacity / units.Bitrate(max(t.Members, 1))
	return max(even, (capacity-t.Content)/units.Bitrate(max(t.Hungry, 1)))
}
