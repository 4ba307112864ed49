package site

import (
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// tally is the one message on the Bus: what a site's viewers on one relay add up
// to. Its size does not depend on how many they are.
type tally struct {
	Relay   session.Address `json:"relay"`
	Viewers int             `json:"viewers"`
	Taken   units.Bitrate   `json:"taken"`
	// Hungry is how many want more than the fair share, and Content what the rest use.
	Hungry  int           `json:"hungry"`
	Content units.Bitrate `json:"content"`
	// Over is how many are allowed more than the fair share.
	Over int `json:"over"`
	// Step is the least that would lift one of them by a layer, or zero.
	Step units.Bitrate `json:"step"`

	age time.Duration // while the Bus could be heard
}

// plausible keeps a peer's mistake from overflowing the sums.
func (t tally) plausible() bool {
	const mostViewers = 1 << 20
	return t.Relay != "" && min(t.Hungry, t.Over) >= 0 && max(t.Hungry, t.Over) <= t.Viewers && t.Viewers <= mostViewers &&
		min(t.Taken, t.Content, t.Step) >= 0 && max(t.Taken, t.Content, t.Step) <= mostRate
}

func (t *tally) count(now units.Instant, s *seat, level units.Bitrate) {
	t.Viewers++
	t.Taken += s.taken(now)
	if demand := s.demand(now); demand > level {
		t.Hungry++
	} else {
		t.Content += demand
	}
	if s.allowed > s.within(level) {
		t.Over++
	}
	if _, more := s.step(now); more != 0 && (t.Step == 0 || more < t.Step) {
		t.Step = more
	}
}

func sum(tallies []tally) (total tally) {
	for _, t := range tallies {
		total.Viewers, total.Taken = total.Viewers+t.Viewers, total.Taken+t.Taken
		total.Hungry, total.Content = total.Hungry+t.Hungry, total.Content+t.Content
	}
	return total
}

// level returns the max-min fair share of capacity, given who was content with
// the last. Repeated, it settles in a step or two, and never overshoots: the
// even share is too low if anything, and each step takes the hungry at their word.
func (t tally) level(capacity, last units.Bitrate) units.Bitrate {
	even := capacity / units.Bitrate(max(t.Viewers, 1))
	switch {
	case t.Content > capacity:
		return even
	case t.Hungry == 0:
		return max(even, last)
	}
	return max(even, (capacity-t.Content)/units.Bitrate(t.Hungry))
}
