package share

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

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
func pollOf(r ramp.Reading) poll {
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
		if ramp.Same(p.Level, all.Level) || !all.full() && !p.full() {
			all.Agreed += p.Agreed
		}
	}
	return all
}

// outcome is what some members made of one ramp. The polls say when the link was full. The
// rest says what was being sent at that moment, which the relays know without asking anybody.
type outcome struct {
	Number int64 `json:"number"`
	// Light members padded slower than the ramp, and Heavy ones did not.
	Light poll `json:"light,omitzero"`
	Heavy poll `json:"heavy,omitzero"`
	// Those who padded were sent Weight times the ramp. Idle is the video that was sent besides.
	Weight float64       `json:"weight"`
	Idle   units.Bitrate `json:"idle,omitempty"`
	// Heads is how many members that is all for, in a rate group.
	Heads int `json:"heads,omitempty"`
	// So much of that weight stopped at its own edge, lost a packet, or met a policer. To the last, Passed got through.
	Capped  float64       `json:"capped,omitempty"`
	Dropped float64       `json:"dropped,omitempty"`
	Policed float64       `json:"policed,omitempty"`
	Passed  units.Bitrate `json:"passed,omitempty"`
	// Evidence is what they have between them for there being a shared bottleneck.
	Evidence int `json:"evidence,omitempty"`
	// Gained says that one of a few at an address has had more room alone, so their link is shared.
	Gained bool `json:"gained,omitempty"`
	// Arrived is how many of them are latecomers, whom the group has yet to count.
	Arrived int `json:"arrived,omitempty"`
	// Planned says that some padded by the group's plan, which sets their weights and where they stop.
	Planned bool `json:"planned,omitempty"`
}

// verdict returns the poll that counts, and whether the light members were spared what the heavy
// ones met. A fair queue delays only the largest flows, so only they can tell when it is full.
func (o *outcome) verdict(fifo, capped bool) (found poll, spared bool) {
	l, h := &o.Light, &o.Heavy
	spared = l.carried() && h.full() && h.carried() && (!l.full() || l.Level > h.Level.Times(ramp.Margin))
	if spared && !fifo || capped && !l.full() && h.Read > 0 {
		return *h, spared
	}
	return merge([]poll{*l, *h}), spared
}

// collect polls this relay's members on a ramp that is over.
func (g *Group) collect(number int64) {
	var light, heavy []poll
	g.awaited = false
	for m := range g.each {
		g.awaited = g.awaited || m.pooled() && m.outruns(number)
		switch p := &m.last; {
		case !m.read(number):
		case p.weight < 1:
			light = append(light, pollOf(p.Reading))
		case m.excluded() && g.meanEdge != 0: // the heavy members may be so few that those with links of their own would outvote them
		default:
			heavy = append(heavy, pollOf(p.Reading))
		}
	}
	g.tallies.of(g.self).Ramp = outcome{Number: number, Light: merge(light), Heavy: merge(heavy), Planned: g.planned == number}
}

// account adds up what this relay was sending at the level that all relays' polls have found.
func (g *Group) account(now units.Instant, number int64) {
	all, own := g.tallies.outcome(number), &g.tallies.of(g.self).Ramp
	found, _ := all.verdict(g.link.FIFO > 0, g.capped)
	for m := range g.each {
		own.Gained = own.Gained || g.undecided() && m.sharing.score > presumed
		switch p := &m.last; {
		case m.read(number) && (m.pooled() && !p.stoppedBefore(found.Level) || ramp.Near(p.Level, found.Level)):
			if own.add(p, found.Level); m.arrived(number, found.Level) {
				own.Arrived++
			}
			if m.sharing.likely() || ramp.Same(m.compared, found.Level) { // a gain over a reading that was too low is no evidence
				own.Evidence += int(min(m.sharing.score, confirmed))
			}
		case m.pooled() && m.sentAt(now, found.Level):
			own.Idle += m.needs[m.layer].Wire
		default:
			continue
		}
		if g.byRate {
			own.Heads++
		}
	}
}

// add counts a member who was still padding at a level.
func (o *outcome) add(p *part, level units.Bitrate) {
	if o.Weight += p.weight; p.capped {
		o.Capped += p.weight
	}
	if level != 0 { // the ramp may not have reached its video, as when it has brought leftovers from another relay
		o.Idle += max(p.video-level.Times(p.weight), 0)
	}
	if p.Dropped {
		o.Dropped += p.weight
	}
	if p.Passed != 0 && p.Level < level.Times(ramp.WideMargin*ramp.WideMargin) {
		o.Policed, o.Passed = o.Policed+p.weight, o.Passed+p.Level.Times(p.weight*min(p.Passed, 1))
	}
}

// outcome returns what all relays' members made of a ramp.
func (ts tallies) outcome(number int64) outcome {
	o := outcome{Number: number}
	var light, heavy []poll
	for i := range ts {
		if t := &ts[i].Ramp; t.Number == number {
			light, heavy, o.Planned = append(light, t.Light), append(heavy, t.Heavy), o.Planned || t.Planned
			o.Capped, o.Dropped, o.Evidence, o.Arrived = o.Capped+t.Capped, o.Dropped+t.Dropped, o.Evidence+t.Evidence, o.Arrived+t.Arrived
			o.Heads, o.Gained = o.Heads+t.Heads, o.Gained || t.Gained
			o.Weight, o.Idle, o.Policed, o.Passed = o.Weight+t.Weight, o.Idle+t.Idle, o.Policed+t.Policed, o.Passed+t.Passed
		}
	}
	o.Light, o.Heavy = merge(light), merge(heavy)
	return o
}

// read reports whether the member has a reading of a ramp for its group.
func (m *Member) read(number int64) bool {
	return m.last.number == number && (m.sharing.known() || m.group.byRate) && !m.download.running
}

// outruns reports whether the member is still in a ramp whose readings are due, because its layers take it so far.
func (m *Member) outruns(number int64) bool {
	return m.pending && !m.repeating && m.part.number == number && m.part.overtime
}

// sentAt reports whether this relay was sending the member video when the newest ramp reached a level.
// One who has come from another relay loads the link from its arrival, long before it takes a share.
func (m *Member) sentAt(now units.Instant, level units.Bitrate) bool {
	arrived := m.countedFrom != 0 && m.countedFrom.Add(-handover) < m.ramp.Reaches(level)
	return arrived && m.receiving(now) || m.present(now) && m.ramps > 1
}

// stoppedBefore reports whether the member met a limit of its own, well under a level.
func (p *part) stoppedBefore(level units.Bitrate) bool {
	return p.Full && p.Level.Times(ramp.WideMargin) < level
}
