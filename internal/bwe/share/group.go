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
	// absent is the silence after which a member takes no room: it may well be at another relay.
	absent    = 1500 * time.Millisecond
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

	members   []*Member
	tallies   tallies
	played    int64 // the newest turn
	deafUntil int64
	spoke     int64
	met       bool // there have been two members

	pooled   units.Bitrate // the level in the ramp that is being added up
	capacity level         // or with a policer, the rate at which its bucket ran out
	policer  policer
	fair     units.Bitrate
	past     hindsight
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
	m.heard = now
	if g.tallies.of(g.self).Members++; len(g.members) == 1 {
		g.publish()
	}
	if g.introduce(); g.met {
		m.company.introduce()
	}
}

// Leave removes a member.
func (g *Group) Leave(m *Member) {
	g.members = slices.DeleteFunc(g.members, func(n *Member) bool { return n == m })
	m.seat = seat{}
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
	if *g.tallies.of(t.Relay) = t; len(g.tallies) > before && t.Ramp == 0 {
		g.publish() // before the newcomer's own probes have found the link idle
	}
	g.introduce()
	return nil
}

// introduce has the first members take each other for neighbours, until they know better.
func (g *Group) introduce() {
	if !g.met && (g.named || g.tallies.sum(0).Members > 1) {
		g.met = true
		for _, m := range g.members {
			m.company.introduce()
		}
	}
}

// Advance plays a turn if one is due, and returns when the next is. While the relay is
// deaf to the Bus, the other relays' tallies stand still, and so do the leftovers.
func (g *Group) Advance(now units.Instant, clock Clock, deaf bool) units.Instant {
	number, next := clock.Count(now, turn)
	if number == g.played {
		return next
	}
	first := g.played == 0
	if g.played = number; first {
		g.spoke = number
		return next
	}
	if deaf {
		g.deafUntil = number + expiry + 2 // and then until the tallies of relays that are gone have expired
	} else {
		g.expire()
	}
	deaf = number < g.deafUntil
	if len(g.tallies) > 1 || len(g.members) > 1 || g.told != 0 {
		g.pool(now, number/turns-1, number%turns, deaf)
		g.allocate(now, deaf)
	} else if g.met = g.named; number-g.spoke < loneEvery {
		return next
	}
	g.publish()
	return next
}

func (g *Group) publish() {
	message, _ := json.Marshal(g.tallies.of(g.self)) // its types cannot fail
	g.bus.Publish(g.subject, message)
	g.spoke = g.played
}

func (g *Group) expire() {
	for i := range g.tallies {
		g.tallies[i].age++
	}
	g.tallies = slices.DeleteFunc(g.tallies, func(t tally) bool { return t.age > expiry && t.Relay != g.self })
}
