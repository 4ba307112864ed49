package share

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

// bottleneck is what a group knows of its link.
type bottleneck struct {
	Ramps int `json:"ramps"` // that it rests on
	// Capacity is what was being sent when it was full. If it is Policed, that is Onset, and Capacity is what got through.
	Capacity ramp.Level    `json:"capacity"`
	Policed  bool          `json:"policed,omitempty"`
	Onset    units.Bitrate `json:"onset,omitempty"`
	// Newest is the capacity by the last ramp alone.
	Newest units.Bitrate `json:"newest"`
	// Split says that most did not read the last ramp alike.
	Split bool `json:"split,omitempty"`
	// Disputed says that they read it so before the capacity had settled. They then pad alike until they read alike.
	Disputed bool `json:"disputed,omitempty"`
	// Quorate says that most of the members have read a ramp alike, and not only the first few to come.
	Quorate bool `json:"quorate,omitempty"`
	// FIFO is the evidence that all wait in one queue: the ramps that showed it, less those that showed a fair one.
	FIFO int `json:"fifo,omitempty"`
	// Missed is how many ramps in a row have been cut short before they found it full.
	Missed int `json:"missed,omitempty"`
	// Deepened is how often it had not grown after all, as behind a shaper's bucket. Each time doubles their queue.
	Deepened uint8 `json:"deepened,omitempty"`
	// Outrun says that the ramps end too late to be added up, as on a roomy link with very fast layers. Each member then goes by its own readings.
	Outrun bool `json:"outrun,omitempty"`
}

// finding is what a group makes of one ramp.
type finding struct {
	outcome
	poll          // the one that counts
	readers  int  // in all polls
	spared   bool // the light members were
	policed  bool
	majority bool // it is of one bottleneck, which most are behind
	chance   bool // but they are a few, whose links may only be alike
	grazed   bool // it went only just past where a policer used to begin dropping
	// conclusive says that it found the link full, or was not cut short.
	conclusive bool
}

// conclude decides from a ramp whether the group has one bottleneck, who is behind it, and what it carries.
func (g *Group) conclude(number int64) {
	f, link := finding{outcome: g.tallies.outcome(number)}, &g.link
	f.readers = f.Light.Read + f.Heavy.Read
	if f.readers == 0 && g.awaited && everybodys(number) {
		*link = bottleneck{Ramps: link.Ramps + 1, FIFO: link.FIFO, Outrun: true}
	}
	if tooFew := f.readers == 0 || 2*f.readers < g.total.Demand.Size && link.Capacity.N > 0; tooFew || g.isolated && (!everybodys(number) || number == g.cut.spoilt) {
		return
	}
	if f.poll, f.spared = f.verdict(link.FIFO > 0, f.Capped > 0); g.byRate {
		g.admit(number, &f.poll, f.Evidence)
	}
	if f.policed = 2*f.Policed > f.Weight; f.policed { // a light member has too few packets to tell just when the drops began
		f.poll, f.spared = f.Heavy, false
	}
	if g.byRate && !everybodys(number) && (!f.full() || g.uncapped(&f) > max(link.Capacity.Rate, link.Onset).Times(ramp.Margin)) {
		return // other neighbours may have sat it out
	}
	if g.found = (part{}); f.full() && f.carried() {
		g.found = part{number: number, weight: g.heaviest(), Reading: ramp.Reading{Level: f.Level, Full: true}}
	}
	g.judged, g.jolted = number, g.joltedIn(number)
	f.majority, f.conclusive = g.isMajority(&f), f.full() || !g.bounded
	f.chance = g.undecided() && f.Agreed < g.total.Members-g.total.Thumbnails && !f.Gained && !f.policed
	f.grazed = g.bounded && link.Policed && number%recheckPolicer == 0 && !g.obeysOperator()
	if f.grazed && 2*f.Dropped > f.Weight && (!f.policed || f.Level.Times(ramp.Margin*g.shares()) > link.Onset) {
		return // its bucket ran out when it always does
	}
	if g.scattered(&f) {
		return
	}
	for m := range g.each {
		if !m.read(number) || m.last.Level == 0 || !m.sharing.known() {
			continue
		}
		if g.agrees(m, &f) {
			m.agree(f.full() && !f.chance, f.conclusive && !f.chance)
		} else {
			m.dissent()
		}
	}
	if f.Planned && g.planned != number {
		// Without the plan a level cannot be turned into a capacity. In the next round this relay takes over that of one which had it.
		if f.majority {
			g.welcome(&f)
		}
		return
	}
	if link.Ramps, link.Split = link.Ramps+1, !f.majority; f.majority {
		link.Outrun, link.Disputed = false, false
		link.learnQueue(&f)
		g.welcome(&f)
		g.learnCapacity(&f)
	} else if f.Level != 0 {
		link.doubt()
	}
	g.noticeFall(&f)
}

// scattered reports whether a ramp lacks a majority only because a fair queue delayed its heavy members at different
// moments, as it does those who are in a keyframe. Their median bears out what many have read alike, which was no chance.
// Two such ramps would undo a capacity that has yet to settle, and empty the pool.
func (g *Group) scattered(f *finding) bool {
	link := &g.link
	return !f.majority && link.FIFO < 0 && link.Quorate && g.populous() && link.Capacity.Full && link.Capacity.N < ramp.SettledAfter &&
		f.full() && f.Heavy.Full == f.Heavy.Read && ramp.Near(g.carriedBy(f), link.Capacity.Rate)
}

// joltedIn reports whether most of this relay's members lost a layer during a ramp, or just before it.
// They measured its queue against that of the overload, so it may read far too high.
func (g *Group) joltedIn(number int64) bool {
	jolted := 0
	for m := range g.each {
		if m.read(number) && m.demoted && m.ramp.Began.Sub(m.demotedAt) < drainTime && m.pooled() {
			jolted++
		}
	}
	return jolted > 1 && 2*jolted > g.tallies.of(g.self).Demand.Size
}

// isMajority reports whether enough members read a ramp alike for that not to be chance.
func (g *Group) isMajority(f *finding) bool {
	switch {
	case !f.carried() || g.carrier():
		return false
	case g.isolated: // the rest are on other relays
		return true
	case g.byRate:
		return f.Agreed >= leastPeers || g.link.Quorate && f.readers >= leastPeers
	default:
		return f.readers > 1 || g.configured != 0
	}
}

// agrees reports whether a member's reading puts it behind the group's bottleneck.
func (g *Group) agrees(m *Member, f *finding) bool {
	p := &m.last
	if !f.majority { // one liar must not break up a small group
		return m.proven() && p.Full && ramp.Near(p.Level, g.share.Least)
	}
	// One who went on past the others is somewhere else, unless a policer's luck or a fair queue explains it.
	wentOn := f.full() && p.Level > f.Level.Times(ramp.WideMargin)
	spared := p.weight < 1 && (g.link.FIFO <= 0 || f.spared) || g.link.FIFO < 0 && g.populous() && m.agreements > 0
	explained := f.policed || m.proven() || spared
	return !p.stoppedBefore(f.Level) && (!wentOn || explained)
}

// doubt takes back a reading of a capacity that has yet to settle. A few private links may have been alike by chance.
func (b *bottleneck) doubt() {
	if c := &b.Capacity; c.N < ramp.SettledAfter {
		if c.N--; c.N <= 0 {
			*b = bottleneck{Ramps: b.Ramps, Disputed: true}
		}
	}
}

// scale has what ramps have read be that of more or fewer shares.
func (b *bottleneck) scale(factor float64) {
	b.Capacity.Scale(factor)
	b.Newest, b.Onset = min(b.Newest.Times(factor), ramp.Unlimited), b.Onset.Times(factor)
}

// learnQueue tells a fair queue from a FIFO, by whether light members were delayed along with heavy ones.
// It takes two ramps to unlearn a FIFO, and only one to unlearn a fair queue.
func (b *bottleneck) learnQueue(f *finding) {
	if f.spared {
		b.FIFO = max(b.FIFO-1, -1)
	} else if f.Light.full() && f.Heavy.full() && ramp.Near(f.Light.Level, f.Heavy.Level) {
		b.FIFO = min(max(b.FIFO, 0)+1, 2)
	}
}

// uncapped returns the level at which a ramp would have sent as much, had no member stopped at its edge.
func (g *Group) uncapped(f *finding) units.Bitrate {
	if f.Capped == 0 || g.meanEdge == 0 || f.Level < g.meanEdge {
		return f.Level
	}
	return f.Level - (f.Level - g.meanEdge).Times(f.Capped/f.Weight)
}

// carriedBy returns what the link was carrying at the level that a ramp found.
func (g *Group) carriedBy(f *finding) units.Bitrate {
	each := g.uncapped(f)
	if f.full() && f.policed {
		each = f.Passed.Times(1 / f.Policed)
	}
	if g.byRate && f.Heads > 0 && !f.policed { // some may be sent more than the level, which would be the others' to share
		return (each.Times(f.Weight) + f.Idle).Times(1 / float64(f.Heads))
	}
	if g.partial() {
		return each.Times(g.shares())
	}
	all := each.Times(f.Weight) + f.Idle
	if d := &g.total.Demand; f.Read == 1 && f.readers > 1 && g.meanEdge != 0 { // on one member's word nobody else is lowered
		return max(all, d.Reserved-d.leftovers().Rate)
	}
	return all
}

// learnCapacity takes a ramp that most have read alike.
func (g *Group) learnCapacity(f *finding) {
	const mostDeepened = 5 // by then no ramp is cut short
	link, capacity, carried := &g.link, &g.link.Capacity, g.carriedBy(f)
	if f.full() {
		if link.Policed = f.policed; f.policed {
			link.Onset = g.uncapped(f).Times(g.shares())
		}
	}
	if manyMissing := 100*f.readers < 85*slices.Max(g.sizes[:]); manyMissing && !g.partial() && link.Quorate && carried < capacity.Rate {
		return // a relay that has just gone may have been sending too
	}
	if !f.conclusive {
		if link.Newest = ramp.Unlimited; !g.obeysOperator() && (f.grazed || !link.Policed || link.Missed > 0 || !capacity.Sure()) {
			link.Missed++
		}
		return
	}
	wary := link.Quorate || g.obeysOperator() || g.partial()
	if g.obeysOperator() && capacity.N == 0 {
		capacity.Take(ramp.Reading{Level: g.configured}, false)
	}
	if g.byRate && capacity.N == 1 && carried > capacity.Rate && f.full() && !f.policed && everybodys(f.Number) {
		wary = false // its first reading is of a link on which some still had the layers that they had taken alone
	}
	link.Quorate = link.Quorate || 4*f.readers >= 3*g.total.Demand.Size && !f.chance
	if g.isolated {
		link.second(carried)
	}
	if !ramp.Near(carried, capacity.Rate) {
		link.Deepened = 0
	} else if link.Missed > 0 {
		link.Deepened = min(link.Deepened+1, mostDeepened)
	}
	link.Newest, link.Missed = carried, 0
	capacity.Take(ramp.Reading{Level: carried, Full: f.full()}, wary)
	g.cut.shaken = g.cut.shaken && capacity.Outlier != 0
}

// obeysOperator reports whether the configured capacity is the one in force. Readings outvote it only if they are lower.
func (g *Group) obeysOperator() bool {
	c := &g.link.Capacity
	return g.configured != 0 && !g.uncounted() && (!c.Full || g.configured < c.Rate.Times(highWater))
}

// room returns the capacity that there is to share out. Members are raised by the least
// that it can be and lowered by the most, so while it is in doubt nobody moves.
func (g *Group) room() ramp.Span {
	c := &g.link.Capacity
	s := ramp.Span{Least: c.Rate, Most: c.Rate}
	switch {
	case g.obeysOperator():
		s = ramp.Span{Least: g.configured, Most: g.configured}
	case !c.Full:
		s.Most = ramp.Unlimited
	case c.N < 2 && !g.link.Quorate:
		s.Most = s.Most.Times(ramp.Margin)
	}
	if g.link.Newest.Times(ramp.Margin) < s.Least {
		s.Least = g.link.Newest
	}
	if all := &g.rations.all; all.heads() > all.pooled || g.uncounted() && g.configured != 0 {
		left := g.leftForPool()
		s = ramp.Span{Least: min(s.Least, left), Most: min(s.Most, left)}
	}
	return s
}

// second has a low reading believed if the last was low too, though they are not
// alike. An isolated group reads every other ramp, so a third would come too late.
func (b *bottleneck) second(carried units.Bitrate) {
	c := &b.Capacity
	if fell := carried < c.Rate && c.Outlier != 0 && c.Outlier < c.Rate; fell && !ramp.Near(carried, c.Rate) && !ramp.Near(carried, c.Outlier) {
		c.Outlier = carried
	}
}
