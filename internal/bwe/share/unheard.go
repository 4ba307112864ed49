package share

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// longestUnheard is how long a relay that has fallen silent is taken to be serving members who are not seen elsewhere.
	longestUnheard = 5 * time.Minute
	// A plain player whose relay has died begins afresh on another within redialTakes. Later ones are newcomers.
	redialTakes = 40 * time.Second
	// fewMissing is the part of a group, one in so many, whose absence from the sums is within their error.
	fewMissing = 20
)

// roll is who was lately in a group. A relay that falls silent may be dead, or may be serving on without the Bus.
// The others can tell only by whether its members come to them. Until they do, any sums would be of a part
// of the crowd, so every relay does as the silent one does: see isolation.
type roll struct {
	calls []call // one for each other relay
	// whole is the group's size while some of it is on no relay that is heard, and otherwise zero.
	whole int
	// redialed is how many of a silent relay's members may have begun afresh.
	redialed int
	// heard is how many members the relays that are heard have, and lapsed are the last ones whose members were given up unseen.
	heard    int
	lapsed   []call
	lastBeat func(now units.Instant, relay session.Address) units.Instant
}

// heads is so many members. Of them, some have failed over, and of those some may still be counted where they were.
type heads struct{ size, moved, coming int }

func (h *heads) add(i heads) { *h = heads{h.size + i.size, h.moved + i.moved, h.coming + i.coming} }

func (t *tally) heads() heads { return heads{t.Demand.Size + t.Coming, t.Moved, t.Coming} }

// call is what one relay last said.
type call struct {
	relay session.Address
	heads
	whole int
	all   heads         // on every relay, at that moment
	age   int           // in rounds in which the Bus was there
	back  units.Instant // when it was first heard again, with no tally
}

func (c call) silent() bool          { return c.age > expiry }
func (c call) lasted() time.Duration { return time.Duration(c.age) * round }

// Heed tells the group how to find when a relay was last heard on the Bus, about anything.
func (g *Group) Heed(lastBeat func(now units.Instant, relay session.Address) units.Instant) {
	g.roll.lastBeat = lastBeat
}

// callRoll begins a round, and reports whether some of the group's members are unheard of. They then count in its size.
func (g *Group) callRoll(now units.Instant, isolated bool) bool {
	if isolated {
		g.roll.pause()
		return false
	}
	if len(g.roll.calls) == 0 && !g.isolated {
		return false
	}
	g.count(now)
	whole := g.roll.take(now, g.tallies.of(g.self))
	if whole > 0 {
		g.sizes[g.round%int64(len(g.sizes))] = whole
	}
	return whole > 0
}

// answers takes another relay's tally into the roll. If its members had been given up, ramps have since read the others' part of the link.
func (g *Group) answers(t *tally) {
	r := &g.roll
	if at := slices.IndexFunc(r.lapsed, func(c call) bool { return c.relay == t.Relay }); at >= 0 {
		if r.lapsed = slices.Delete(r.lapsed, at, at+1); t.Demand.Size > 0 && g.link.Capacity.Full && !g.isolated {
			g.rescale(g.total.Demand.Size + t.Demand.Size)
		}
	}
	r.note(t, g.tallies.of(g.self))
}

// rescale has the capacity be that of another number of members, with the same share. The next ramps will tell if that is so.
func (g *Group) rescale(size int) {
	link, shares := &g.link, g.shares()
	rate := g.room().Least.Times(float64(size) / shares)
	if rate == 0 {
		return
	}
	link.Capacity = ramp.Level{N: 1, Rate: rate, Full: link.Capacity.Full || g.obeysOperator()}
	link.Capacity.Unsettle()
	link.Ramps, link.Newest, link.Onset = link.Ramps+1, rate, link.Onset.Times(float64(size)/shares)
	for i := range g.sizes {
		g.sizes[i] = size
	}
}

func (r *roll) note(t, own *tally) {
	r.calls = slices.DeleteFunc(r.calls, func(c call) bool { return c.relay == t.Relay })
	c := call{relay: t.Relay, heads: t.heads(), whole: t.Whole, all: own.heads()}
	c.all.add(c.heads)
	for _, other := range r.calls {
		c.all.add(other.heads)
	}
	if len(r.calls) < maxRelays {
		r.calls = append(r.calls, c) // so the one that has been silent longest is first
	}
}

// pause says that the Bus is away, so nobody's silence means anything.
func (r *roll) pause() {
	for i := range r.calls {
		if !r.calls[i].silent() {
			r.calls[i].age = 0
		}
	}
}

// take returns the group's size if some of its members are unheard of, and otherwise zero.
func (r *roll) take(now units.Instant, own *tally) int {
	heard, silent, told := own.heads(), heads{}, 0
	for i := range r.calls {
		c := &r.calls[i]
		if c.age++; !c.silent() {
			heard.add(c.heads)
			told = max(told, c.whole) // a relay that has come since knows only by the others
		} else if !r.hasNone(now, c) {
			silent.add(c.heads)
		}
	}
	r.whole, r.heard = 0, heard.size
	if len(r.calls) > 0 && r.calls[0].silent() {
		first := r.calls[0]
		missing := r.missing(first, heard, silent)
		if many := fewMissing*missing > first.all.size; many && first.lasted() <= longestUnheard {
			r.whole = heard.size + missing
		} else if heard.coming == 0 {
			if many {
				r.lapsed = slices.DeleteFunc(slices.Clone(r.calls), func(c call) bool { return !c.silent() })
			}
			r.calls = slices.DeleteFunc(r.calls, call.silent)
			for i := range r.calls { // whoever has come from it was counted twice
				r.calls[i].all = first.all
			}
		}
	}
	if r.whole == 0 && told == 0 {
		return 0
	}
	return max(r.whole, told, heard.size)
}

// missing returns how many of the silent relays' members have not been seen since the first of them was heard.
func (r *roll) missing(first call, heard, silent heads) int {
	grown := max(heard.size+silent.size-first.all.size, 0)
	moved := max(heard.moved+silent.moved-first.all.moved, 0)
	if first.lasted() < redialTakes {
		r.redialed = max(grown-moved, 0)
	}
	return silent.size - min(grown, moved+r.redialed)
}

// hasNone reports whether a relay has been on the Bus for some rounds and sent no tally. Its goodbye was lost.
func (r *roll) hasNone(now units.Instant, c *call) bool {
	if r.lastBeat == nil {
		return false
	}
	at := r.lastBeat(now, c.relay)
	if c.back == 0 && now.Sub(at) < round {
		c.back = at
	}
	return c.back != 0 && at.Sub(c.back) > handover
}
