package share

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// tally is the one message on the Bus: what a group's members on one relay add up
// to. Its size does not depend on how many they are.
type tally struct {
	Relay   session.Address `json:"relay"`
	Members int             `json:"members"`
	Alone   int             `json:"alone,omitempty"` // members whose links have proved to be their own
	Doubt   bool            `json:"doubt,omitempty"` // it needs every ramp
	Lagging bool            `json:"lagging,omitempty"`

	Census census     `json:"census,omitzero"`
	Ramp   returns    `json:"ramp,omitzero"`
	Link   bottleneck `json:"link,omitzero"` // for a relay that comes later

	age int // in turns
}

// census is what the members who are behind the bottleneck have, and could do with.
// Its rates are the capacity that layers need, so they add up to the link at 85%.
type census struct {
	Heads int `json:"heads"`
	// Late is the most of the deadline that any one's frames take, with no queue.
	Late time.Duration `json:"late"`
	// Highest is the edge of the highest layer that any wants. All pad that far, or a ramp would show no room for it.
	Highest units.Bitrate `json:"highest"`
	// Sending is for the layers of the moment, and Taken for those that they are about to have.
	Sending units.Bitrate `json:"sending"`
	Taken   units.Bitrate `json:"taken"`
	// Rising and Falling are how many await their moment to change layer.
	Rising  int `json:"rising,omitempty"`
	Falling int `json:"falling,omitempty"`
	// Trials have yet to be taken, Surplus is held above the fair share, and Wants could be added. The last two are by layer.
	Trials  claim                  `json:"trials,omitzero"`
	Surplus [media.MaxLayers]claim `json:"surplus,omitzero"`
	Wants   [media.MaxLayers]claim `json:"wants,omitzero"`
	// Padding is the layers that they pad for in the next ramp.
	Padding [media.MaxLayers]claim `json:"padding,omitzero"`
}

// claim is so many steps from one layer to the next.
type claim struct {
	Steps int           `json:"n"`
	Rate  units.Bitrate `json:"rate"`
}

func (c *claim) add(d claim) { c.Steps, c.Rate = c.Steps+d.Steps, c.Rate+d.Rate }

// leftovers returns what is held above the fair share, or is on trial.
func (c *census) leftovers() claim {
	all := c.Trials
	for _, s := range c.Surplus {
		all.add(s)
	}
	return all
}

// plausible keeps a peer's mistake from overflowing the sums.
func (t *tally) plausible() bool {
	const mostMembers, mostRate = 1 << 20, 100_000 * units.Gbps
	c, r, l := &t.Census, &t.Ramp, &t.Link
	counts := []int{t.Members, t.Alone, c.Heads, c.Rising, c.Falling, int(r.Weight), int(r.Policed), l.Missed, l.Capacity.N}
	rates := append([]units.Bitrate{c.Highest, c.Sending, c.Taken, r.Idle, r.Passed, l.Newest, l.Capacity.Rate, l.Capacity.Odd}, l.Capacity.Readings[:]...)
	for _, p := range []poll{r.Light, r.Heavy} {
		counts, rates = append(counts, p.Read, p.Full, p.Agreed), append(rates, p.Level)
	}
	for _, s := range slices.Concat(c.Surplus[:], c.Wants[:], c.Padding[:], []claim{c.Trials}) {
		counts, rates = append(counts, s.Steps), append(rates, s.Rate)
	}
	return t.Relay != "" && slices.Min(counts) >= 0 && slices.Max(counts) <= mostMembers && slices.Min(rates) >= 0 && slices.Max(rates) <= mostRate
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

// before returns those of the relays that come before one.
func (ts tallies) before(relay session.Address) tallies {
	return ts[:slices.IndexFunc(ts, func(t tally) bool { return t.Relay == relay })]
}

// sum adds up all but the ramps' returns.
func (ts tallies) sum() (s tally) {
	for i := range ts {
		t, c, d := &ts[i], &s.Census, &ts[i].Census
		s.Members, s.Alone, s.Doubt, s.Lagging = s.Members+t.Members, s.Alone+t.Alone, s.Doubt || t.Doubt, s.Lagging || t.Lagging
		c.Heads, c.Sending, c.Taken = c.Heads+d.Heads, c.Sending+d.Sending, c.Taken+d.Taken
		c.Rising, c.Falling = c.Rising+d.Rising, c.Falling+d.Falling
		c.Late, c.Highest = max(c.Late, d.Late), max(c.Highest, d.Highest)
		c.Trials.add(d.Trials)
		for l := range c.Wants {
			c.Surplus[l].add(d.Surplus[l])
			c.Wants[l].add(d.Wants[l])
			c.Padding[l].add(d.Padding[l])
		}
	}
	return s
}
