package share

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/units"
)

// returns are what one relay's members made of one ramp.
type returns struct {
	Number int64 `json:"number"`
	// Light members padded slower than the ramp, and Heavy ones did not.
	Light poll `json:"light,omitzero"`
	Heavy poll `json:"heavy,omitzero"`
	// At any moment the members were sent Weight times the ramp, and Idle to those who took no part.
	Held    float64       `json:"held,omitempty"`
	Dropped float64       `json:"dropped,omitempty"`
	Weight  float64       `json:"weight"`
	Idle    units.Bitrate `json:"idle,omitempty"`
	// Policed is the weight of those who found the link dropping packets, and Passed what got through to them.
	Policed float64       `json:"policed,omitempty"`
	Passed  units.Bitrate `json:"passed,omitempty"`
	// Signs is the evidence of company that they have between them.
	Signs int `json:"signs,omitempty"`
}

// poll is how many read a ramp, how many of them found the link full, the median level
// of the majority, and how many agreed with that. No minority can move it far, whatever it reports.
type poll struct {
	Read   int           `json:"read"`
	Full   int           `json:"full"`
	Level  units.Bitrate `json:"level"`
	Agreed int           `json:"agreed"`
}

func (p *poll) full() bool    { return p.Full > 0 && 2*p.Full >= p.Read }
func (p *poll) carried() bool { return 2*p.Agreed > p.Read }

// pollOf polls one reading.
func pollOf(r Reading) poll {
	p := poll{Read: 1, Level: r.Level}
	if r.Full {
		p.Full = 1
	}
	if r.Level != 0 {
		p.Agreed = 1
	}
	return p
}

// merge makes one poll of several.
func merge(polls []poll) (all poll) {
	for _, p := range polls {
		all.Read, all.Full = all.Read+p.Read, all.Full+p.Full
	}
	majority := slices.DeleteFunc(slices.Clone(polls), func(p poll) bool { return p.full() != all.full() })
	slices.SortFunc(majority, func(p, q poll) int { return cmp.Compare(p.Level, q.Level) })
	votes := 0
	for _, p := range majority {
		votes += p.Agreed
	}
	for below, i := 0, 0; 2*below <= votes && i < len(majority); i++ {
		below, all.Level = below+majority[i].Agreed, majority[i].Level
	}
	for _, p := range polls {
		if same(p.Level, all.Level) || !all.full() && !p.full() {
			all.Agreed += p.Agreed
		}
	}
	return all
}

// bottleneck is what a group knows of its link.
type bottleneck struct {
	Ramps int `json:"ramps"` // that it rests on
	// Capacity is what was being sent when it was full, or what got through if it is Policed.
	Capacity level         `json:"capacity"`
	Policed  bool          `json:"policed,omitempty"`
	Onset    units.Bitrate `json:"onset,omitempty"`
	// Newest is the capacity by the last ramp alone.
	Newest units.Bitrate `json:"newest"`
	// Unread says that most did not read the last ramp alike.
	Unread bool `json:"unread,omitempty"`
	// Quorate says that most of the members have read a ramp alike, and not only the first few to come.
	Quorate bool `json:"quorate,omitempty"`
	// Common is the evidence that all wait in one queue: the ramps that showed it, less those that showed a fair one.
	Common int `json:"common,omitempty"`
	// Missed is how many ramps in a row have been ended before they found it full.
	Missed int `json:"missed,omitempty"`
	// Hidden is how often that has been for nothing, as behind a shaper's bucket. Each time doubles their queue.
	Hidden uint8 `json:"hidden,omitempty"`
}

// collect polls this relay's members on a ramp that is over.
func (g *Group) collect(number int64) {
	var light, heavy []poll
	for _, m := range g.members {
		if p := &m.last; m.read(number) && p.weight < 1 {
			light = append(light, pollOf(p.Reading))
		} else if m.read(number) {
			heavy = append(heavy, pollOf(p.Reading))
		}
	}
	g.tallies.of(g.self).Ramp = returns{Number: number, Light: merge(light), Heavy: merge(heavy)}
}

// account adds up what this relay was sending at the level that all relays' polls have found.
func (g *Group) account(now units.Instant, number int64) {
	all, r := g.tallies.pooled(number), &g.tallies.of(g.self).Ramp
	found, _ := all.verdict(g.link.Common > 0, g.held)
	for _, m := range g.members {
		switch p := &m.last; {
		case m.read(number) && (m.pooled() && !p.stoppedBefore(found.Level) || near(p.Level, found.Level)):
			if m.company.likely() || same(m.asked, found.Level) { // a sign that rests on a lower reading is no sign
				r.Signs += int(min(m.company.signs, confirmed))
			}
			if p.held {
				r.Held += p.weight
			}
			if p.Dropped {
				r.Dropped += p.weight
			}
			if r.Weight += p.weight; p.Passed != 0 && p.Level < found.Level.Times(alike*alike) {
				r.Policed, r.Passed = r.Policed+p.weight, r.Passed+p.Level.Times(p.weight*min(p.Passed, 1))
			}
		case m.pooled() && m.present(now) && m.ramps > 1:
			r.Idle += m.needs[m.layer].Wire
		}
	}
}

// read reports whether the member has a reading of a ramp for its group.
func (m *Member) read(number int64) bool {
	return m.last.number == number && (m.company.known() || m.seat.group.strays) && !m.besideTCP
}

// stoppedBefore reports whether the member met a limit of its own, well under a level.
func (p *part) stoppedBefore(level units.Bitrate) bool {
	return p.Full && p.Level.Times(alike) < level
}

// pooled returns all relays' returns on a ramp.
func (ts tallies) pooled(number int64) returns {
	r := returns{Number: number}
	var light, heavy []poll
	for i := range ts {
		if t := &ts[i].Ramp; t.Number == number {
			light, heavy = append(light, t.Light), append(heavy, t.Heavy)
			r.Held, r.Dropped, r.Signs = r.Held+t.Held, r.Dropped+t.Dropped, r.Signs+t.Signs
			r.Weight, r.Idle, r.Policed, r.Passed = r.Weight+t.Weight, r.Idle+t.Idle, r.Policed+t.Policed, r.Passed+t.Passed
		}
	}
	r.Light, r.Heavy = merge(light), merge(heavy)
	return r
}

// verdict returns the poll that counts, and whether the light members were spared what the heavy
// ones met. A fair queue delays only the largest flows, so only they can tell when it is full.
func (r *returns) verdict(common, held bool) (found poll, spared bool) {
	l, h := &r.Light, &r.Heavy
	spared = l.carried() && h.full() && h.carried() && (!l.full() || l.Level > h.Level.Times(apart))
	if spared && !common || held && !l.full() && h.Read > 0 {
		return *h, spared
	}
	return merge([]poll{*l, *h}), spared
}

// equivalent returns the level at which a ramp would have sent as much, had nobody been held.
func (g *Group) equivalent(r *returns, level units.Bitrate) units.Bitrate {
	if r.Held == 0 || g.unit == 0 || level < g.unit {
		return level
	}
	return level - (level - g.unit).Times(r.Held/r.Weight)
}

// conclude decides from a ramp whether the group has one bottleneck, who is behind it, and what it carries.
func (g *Group) conclude(now units.Instant, number int64) {
	r, link := g.tallies.pooled(number), &g.link
	read := r.Light.Read + r.Heavy.Read
	if read == 0 || 2*read < g.total.Census.Heads && link.Capacity.N > 0 || g.deaf && number%2 != 0 {
		return
	}
	found, spared := r.verdict(link.Common > 0, r.Held > 0)
	if g.strays {
		g.admit(number, &found, r.Signs)
	}
	policed := 2*r.Policed > r.Weight // a light member has too few packets to tell just when the drops began
	if policed {
		found, spared = r.Heavy, false
	}
	one := found.carried() && !g.carrier() && (read > 1 || g.deaf || g.told != 0) && (!g.strays || g.deaf || found.Agreed >= leastStrays)
	if g.strays && number%2 != 0 && (!found.full() || g.equivalent(&r, found.Level) > max(link.Capacity.Rate, link.Onset).Times(apart)) {
		return // other neighbours may have sat it out
	}
	g.judged = number
	grazed := g.bounded && link.Policed && number%recheckPolicer == 0 && !g.obeysTold()
	if grazed && 2*r.Dropped > r.Weight && (!policed || found.Level.Times(apart*g.shares()) > link.Onset) {
		return // its bucket ran out when it always does
	}
	telling := found.full() || !g.bounded
	for _, m := range g.members {
		if p := &m.last; m.read(number) && p.Level != 0 && m.company.known() {
			over := found.full() && !policed && !m.seat.proven() && p.Level > found.Level.Times(alike) && (p.weight >= 1 || link.Common > 0 && !spared)
			asBefore := m.seat.proven() && p.Full && near(p.Level, g.share.least) // so one liar cannot break up a small group
			m.agree(one && !p.stoppedBefore(found.Level) && !over || !one && asBefore, found.full(), telling)
		}
	}
	if link.Ramps, link.Unread = link.Ramps+1, !one; !one {
		if c := &link.Capacity; c.N < settledAfter && found.Level != 0 { // some may have been alike by chance
			if c.N--; c.N <= 0 {
				*link = bottleneck{Ramps: link.Ramps}
			}
		}
		return
	}
	if spared {
		link.Common = max(link.Common-1, -1)
	} else if r.Light.full() && r.Heavy.full() && near(r.Light.Level, r.Heavy.Level) {
		link.Common = min(max(link.Common, 0)+1, 2)
	}

	sent := g.equivalent(&r, found.Level)
	if found.full() {
		if link.Policed = policed; policed {
			link.Onset, sent = sent.Times(g.shares()), r.Passed.Times(1/r.Policed)
		}
	}
	if g.partial {
		sent = sent.Times(g.shares())
	} else {
		sent = sent.Times(r.Weight) + r.Idle
	}
	if found.Read == 1 && read > 1 && g.unit != 0 && !g.partial { // on one member's word nobody else is lowered
		sent = max(sent, g.total.Census.Taken-g.total.Census.leftovers().Rate)
	}
	if was := &link.Capacity; !g.partial && link.Quorate && 100*read < 85*slices.Max(g.heads[:]) && sent < was.Rate {
		return // a relay that has just gone may have been sending too
	}
	if !telling {
		if link.Newest = unlimited; !g.obeysTold() && (grazed || !link.Policed) {
			link.Missed++
		}
		return
	}
	wary := link.Quorate || g.obeysTold() || g.partial
	if c := &link.Capacity; g.obeysTold() && c.N == 0 {
		c.take(Reading{Level: g.told}, false)
	}
	link.Quorate = link.Quorate || 4*read >= 3*g.total.Census.Heads
	if !near(sent, link.Capacity.Rate) {
		link.Hidden = 0
	} else if link.Missed > 0 {
		link.Hidden = min(link.Hidden+1, 5)
	}
	link.Newest, link.Missed = sent, 0
	link.Capacity.take(Reading{Level: sent, Full: found.full()}, wary)
}
