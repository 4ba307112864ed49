package share

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Subject begins the Bus subject of each group.
const Subject = "group."

const (
	// A group is advanced turns times in each Period: time enough for one relay's news to reach the next.
	turns = 4
	turn  = Period / turns
	// A relay's tally is left out of the sums after expiry turns.
	expiry = 2
	// A viewer who is alone at its address says so once in so many turns, in case a message was lost.
	loneEvery = 16
	// Each step in adding up a ramp needs what the other relays made of the last, and waits so long for that.
	hop = 150 * time.Millisecond
	// skew is more than relays' clocks differ by.
	skew      = 50 * time.Millisecond
	maxRelays = 4096
)

// Group is one relay's part in pooling and sharing out a bottleneck.
//
// There is no leader: every relay works out the same sums from the same tallies. And
// each member can do without them, so with the Bus away everybody still has a fair share.
type Group struct {
	subject string
	self    session.Address
	bus     session.Bus
	told    units.Bitrate // the capacity, by an operator's word; or zero
	named   bool
	strays  bool

	members     []*Member
	tallies     tallies
	total       tally // their sum
	played      int64 // the newest turn
	steps       int   // taken in this turn, in adding up a ramp
	deafUntil   int64
	judged      int64 // the newest ramp that was
	spoke       int64
	accompanied int64 // the newest turn in which it had more than one member
	met         bool  // there have been two members
	alone       bool  // there is one now, so nothing is shared out

	// While the relay is deaf to the Bus the group is partial: it knows only of some who are behind the
	// bottleneck. Its capacity is then the ramp's own level, and the unit stays as it was.
	deaf, partial bool
	held          bool
	owes          bool
	whole         float64
	unit          units.Bitrate // the edge of a layer that pads at the ramp's own rate, or zero if all do
	bounded       bool          // the ramp in hand ends soon after the capacity

	link  bottleneck
	share span
	heads [2 * turns]int // of the last few turns
}

// NewGroup starts listening for the other members of an address's group, or of a
// named site's. A site's capacity may be told, and is otherwise zero.
func NewGroup(name string, named bool, told units.Bitrate, self session.Address, bus session.Bus) *Group {
	g := &Group{subject: Subject + name, named: named, told: told, self: self, bus: bus}
	bus.Subscribe(g.subject)
	return g
}

// Join adds a member.
func (g *Group) Join(now units.Instant, m *Member) {
	g.members = append(g.members, m)
	m.heard, m.seat.group = now, g
	if g.tallies.of(g.self).Members++; len(g.members) == 1 {
		g.publish()
	}
	if g.introduce(); g.met && !g.carrier() {
		m.company.introduce()
	}
}

// Leave removes a member.
func (g *Group) Leave(m *Member) {
	g.members = slices.DeleteFunc(g.members, func(n *Member) bool { return n == m })
	m.seat = seat{counted: m.seat.counted}
}

// Close stops listening, if the group has no members here, and reports whether it has.
func (g *Group) Close() bool {
	if len(g.members) > 0 {
		return false
	}
	if *g.tallies.of(g.self) = (tally{Relay: g.self}); len(g.tallies) > 1 {
		g.publish()
	}
	g.bus.Unsubscribe(g.subject)
	return true
}

// Heard takes another relay's tally from the Bus.
func (g *Group) Heard(message []byte) error {
	var t tally
	if err := json.Unmarshal(message, &t); err != nil {
		return err
	}
	if !t.plausible() || t.Relay == g.self || len(g.tallies) == maxRelays {
		return errors.New("share: a tally must add up, and come from another relay")
	}
	before := len(g.tallies)
	if *g.tallies.of(t.Relay) = t; len(g.tallies) > before && t.Ramp.Number == 0 {
		g.publish() // before the newcomer's own probes have found the link idle
	}
	g.total = g.tallies.sum()
	g.introduce()
	return nil
}

// Advance does what is due, and returns when more will be.
func (g *Group) Advance(now units.Instant, clock Clock, deaf bool) units.Instant {
	number, next := clock.Count(now, turn)
	if g.played == 0 {
		g.played, g.spoke = number, number
	}
	several := len(g.tallies) > 1 || len(g.members) > 1 || g.told != 0 || g.deaf && (g.met || g.strays)
	if g.alone = !several; number != g.played {
		g.played, g.steps = number, 0
		if g.listen(deaf); several {
			g.allot(now, number%turns == 0)
			g.introduce()
			g.withdraw(g.total.Members)
		} else {
			g.withdraw(len(g.members))
			g.link, g.share, g.total = bottleneck{}, span{}, tally{}
		}
		g.owes = several && (!g.strays || g.total.Census.Heads > 0) || number-g.spoke >= loneEvery
	}
	// All relays act on the same tallies only if none hears of this turn before it has played it.
	if at := next.Add(skew - turn); g.owes && now < at {
		return at
	} else if g.owes {
		g.owes = false
		g.publish()
	}
	for ; several && number%turns == turns-1 && g.steps < 3; g.steps++ {
		if at := next.Add(-time.Duration(3-g.steps) * hop); now < at {
			return at
		}
		switch g.steps {
		case 0:
			g.collect(number / turns)
		case 1:
			g.account(now, number/turns)
		default:
			g.conclude(now, number/turns)
			g.divide(now)
		}
		g.publish()
	}
	return next
}

// listen forgets the relays that have fallen silent, and all of them while the Bus is.
func (g *Group) listen(deaf bool) {
	if deaf {
		g.deafUntil = g.played + expiry
	}
	if deaf = g.played < g.deafUntil; g.strays {
	} else if deaf && !g.deaf {
		g.whole = float64(slices.Max(g.heads[:]))
		if g.link.Capacity.N == 0 && !g.obeysTold() || len(g.tallies) == 1 && g.link.Ramps == 0 {
			g.whole = 1
		}
	} else if !deaf && g.deaf && g.whole <= 1 {
		g.link = bottleneck{}
	}
	g.deaf, g.partial = deaf, deaf || g.strays
	for i := range g.tallies {
		g.tallies[i].age++
	}
	g.tallies = slices.DeleteFunc(g.tallies, func(t tally) bool { return t.Relay != g.self && (t.age > expiry || deaf) })
	// All go by the one that has seen most, so a relay that came late or missed a message falls in with the rest.
	g.tallies.of(g.self).Link = g.link
	g.link = slices.MaxFunc(g.tallies, func(t, u tally) int { return t.Link.Ramps - u.Link.Ramps }).Link
}

func (g *Group) publish() {
	message, _ := json.Marshal(g.tallies.of(g.self)) // its types cannot fail
	g.bus.Publish(g.subject, message)
	g.spoke = g.played
}
