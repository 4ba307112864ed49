package presence

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that has died sends the others just what one beyond a cut does: nothing. So no timer ends a membership.
// Nor does a goodbye, since the relay may start again beyond a cut. A relay is a member from when it is named or heard, until an operator removes it.

// Standing is whether a relay belongs to the cluster.
type Standing string

// The standings. That of an unknown relay is empty.
const (
	Member  Standing = "member"
	Retired Standing = "retired" // a member that said that it was shutting down
	Removed Standing = "removed" // by an operator
)

// Record is the last that a relay knows of another's standing. Of two records, the later holds.
type Record struct {
	Address  session.Address `json:"address"`
	Standing Standing        `json:"standing"`
	AgeMs    int64           `json:"age_ms"` // an age, so that no two clocks need agree
}

const (
	// onlyNamed dates a member that has never been heard, so that any record of it is later.
	onlyNamed = units.Instant(math.MinInt64)
	// lastBeats is how long after its removal the beats of a relay that is shutting down may still arrive.
	lastBeats = 5 * time.Second
	// oldestRecord keeps arithmetic on a peer's figures from overflowing.
	oldestRecord = 20 * 365 * 24 * time.Hour
)

type membership struct {
	standing Standing
	at       units.Instant
}

// members holds at most maxPeers relays.
type members struct {
	records map[session.Address]membership
	downAt  map[session.Address]units.Instant // of those that are Retired
	// overflowed says that a member has found no space.
	overflowed bool
	joining    bool
}

func (ms *members) note(relay session.Address, m membership) {
	if held := ms.records[relay]; m.standing == Retired && held.standing == Removed && m.at.Sub(held.at) < lastBeats {
		m.standing = Removed
	}
	if m.standing != Retired {
		delete(ms.downAt, relay)
	}
	if _, known := ms.records[relay]; known || len(ms.records) < maxPeers || ms.dropOldestFormer() {
		ms.records[relay] = m
	} else if m.standing != Removed {
		ms.overflowed = true
	}
}

// dropOldestFormer forgets the relay that left the longest ago, and reports whether any had.
func (ms *members) dropOldestFormer() bool {
	former := ms.Former()
	if len(former) > 0 {
		delete(ms.records, slices.MinFunc(former, func(a, b session.Address) int {
			return cmp.Or(cmp.Compare(ms.records[a].at, ms.records[b].at), cmp.Compare(a, b))
		}))
	}
	return len(former) > 0
}

func standingOf(load Load) Standing {
	if load.Draining {
		return Retired
	}
	return Member
}

// Standing returns a relay's.
func (ms *members) Standing(relay session.Address) Standing { return ms.records[relay].standing }

// Standings returns that of every other relay that has one.
func (ms *members) Standings() map[session.Address]Standing {
	all := make(map[session.Address]Standing, len(ms.records))
	for relay, m := range ms.records {
		all[relay] = m.standing
	}
	return all
}

// Members returns the other members, by address. One that has long been silent is among them, though no longer among Peers.
func (ms *members) Members() []session.Address {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(ms.records)), func(relay session.Address) bool { return ms.Standing(relay) == Removed })
}

// Former returns the relays that have been removed, in any order.
func (ms *members) Former() []session.Address {
	return slices.DeleteFunc(slices.Collect(maps.Keys(ms.records)), func(relay session.Address) bool { return ms.Standing(relay) != Removed })
}

// NoteRefused says that a relay's address refused a connection, no earlier than asked. That proves it down only if it
// had said goodbye: a firewall that cuts off a running relay may refuse in its name.
func (ms *members) NoteRefused(asked units.Instant, relay session.Address) {
	if m := ms.records[relay]; m.standing == Retired {
		if ms.downAt == nil {
			ms.downAt = map[session.Address]units.Instant{}
		}
		ms.downAt[relay] = max(ms.downAt[relay], asked)
	}
}

// DownAt returns when a relay was last proved to be down, or zero.
func (ms *members) DownAt(relay session.Address) units.Instant { return ms.downAt[relay] }

// SetJoining says whether this relay has yet to learn the members from its cluster.
func (ms *members) SetJoining(joining bool) { ms.joining = joining }

// KnowsAllMembers reports whether Members leaves none out.
func (ms *members) KnowsAllMembers() bool { return !ms.joining && !ms.overflowed }

// Records returns what to tell a peer, with this relay's own standing. A relay
// that was only named is left out, since the name may mean something else there.
func (c *Cluster) Records(now units.Instant) []Record {
	records := []Record{{Address: c.self, Standing: standingOf(c.load())}}
	for _, relay := range slices.Sorted(maps.Keys(c.records)) {
		if m := c.records[relay]; m.at != onlyNamed {
			records = append(records, Record{relay, m.standing, now.Sub(m.at).Milliseconds() + 1})
		}
	}
	return records
}

// Merge takes a peer's Records. Their ages are rounded up, and count back from when
// they were asked for, so that a record grows no younger by being passed around.
func (c *Cluster) Merge(now, asked units.Instant, records []Record) {
	for _, r := range records {
		at := asked.Add(-time.Duration(min(max(r.AgeMs, 0), oldestRecord.Milliseconds())) * time.Millisecond)
		if held, known := c.records[r.Address]; known && held.at >= at || r.Address == "" || r.Address == c.self {
			continue
		}
		if c.Current(now, r.Address) && (r.Standing != Removed || c.Standing(r.Address) != Retired) {
			continue // it speaks for itself
		}
		switch r.Standing {
		case Member:
			if !c.Knows(r.Address) && now.Sub(at) < forgetAfter && len(c.list) < maxPeers { // it is worth dialling
				p := c.add(r.Address)
				p.gone, p.outdated, p.heardOn = true, true, c.busTime
			}
		case Removed:
			c.drop(now, r.Address)
		case Retired:
		default:
			continue
		}
		c.note(r.Address, membership{r.Standing, at})
	}
}

// drop forgets a peer, and the cameras that it claimed.
func (c *Cluster) drop(now units.Instant, relay session.Address) {
	if p := c.byAddress[relay]; p != nil {
		c.forget(now, p)
		delete(c.byAddress, relay)
		c.list = slices.DeleteFunc(c.list, func(other *peer) bool { return other == p })
		c.version++
	}
}
