package presence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// A peer is gone when it has missed this many beats that others did not.
	missedBeats = 2.5
	forgetAfter = 10 * time.Minute
	maxPeers    = 4096
)

type peer struct {
	Load
	heardAt  units.Instant
	heardOn  time.Duration // heardAt, by peers.busTime
	backAt   units.Instant // when it last stopped being gone
	listedAt units.Instant // when it last told of all its cameras
	gone     bool
	seed     bool
	rostered bool
	outdated bool             // it has been gone since its last roster
	lapsed   bool             // it has missed a beat since its last roster, or has sent none
	promised int              // viewers sent there that its Load may not show yet
	claims   map[string]Claim // those that others have beaten too
}

func (p *peer) usable() bool { return p.Ready && !p.Draining && !p.gone }

type peers struct {
	members
	byAddress map[session.Address]*peer
	list      []*peer // by address
	seeded    bool
	version   uint64
	lastHeard units.Instant
	// busTime runs only while the Bus is heard. Judged by it, nobody is gone
	// merely because the Bus is, or because this relay was paused.
	busTime time.Duration
}

func newPeers(self session.Address, seeds []session.Address) peers {
	ps := peers{byAddress: map[session.Address]*peer{}, seeded: len(seeds) > 0}
	ps.records = map[session.Address]membership{}
	for _, seed := range seeds {
		if seed != self && ps.byAddress[seed] == nil {
			ps.add(seed).seed = true
			ps.note(seed, membership{Member, onlyNamed})
		}
	}
	return ps
}

func (ps *peers) add(address session.Address) *peer {
	p := &peer{Load: Load{Address: address, Ready: true}, claims: map[string]Claim{}}
	ps.byAddress[address] = p
	at, _ := slices.BinarySearchFunc(ps.list, address, func(p *peer, a session.Address) int { return cmp.Compare(p.Address, a) })
	ps.list = slices.Insert(ps.list, at, p)
	ps.version++
	return p
}

// heard records a peer's Load, and returns nil if there is no space for it.
func (ps *peers) heard(now units.Instant, load Load) *peer {
	ps.busTime += min(now.Sub(ps.lastHeard), ps.beat())
	ps.lastHeard = now
	p, before := ps.byAddress[load.Address], ps.Standing(load.Address)
	ps.note(load.Address, membership{standingOf(load), now})
	if p == nil {
		if len(ps.list) == maxPeers {
			return nil
		}
		p = ps.add(load.Address)
		p.outdated, p.backAt = before == Member || before == Removed, now
	}
	if p.gone {
		p.backAt = now
	}
	p.lapsed = p.lapsed || p.heardAt == 0 || ps.overdue(now, p.heardAt)
	was, moved := p.usable(), p.Zone != load.Zone || p.Weight != load.Weight
	p.Load, p.heardAt, p.heardOn, p.gone = load, now, ps.busTime, false
	if p.usable() != was || moved {
		ps.version++
	}
	return p
}

func (ps *peers) beat() time.Duration {
	return max(leastBeat, time.Duration(len(ps.list))*beatPerPeer)
}

func (ps *peers) patience() time.Duration { return time.Duration(missedBeats * float64(ps.beat())) }

// expire is the work of each beat.
func (c *Cluster) expire(now units.Instant) {
	patience := c.patience()
	for _, p := range c.list {
		p.promised /= 2
		silent := c.busTime - p.heardOn
		if !p.gone && silent > patience {
			p.gone, p.outdated = true, true
			for _, camera := range slices.Sorted(maps.Keys(p.claims)) {
				c.weighOthers(now, camera, p)
			}
			c.version++
		}
		if silent < forgetAfter {
			continue
		}
		c.forget(now, p)
		c.version++
		if !p.seed {
			delete(c.byAddress, p.Address)
		}
	}
	c.list = slices.DeleteFunc(c.list, func(p *peer) bool { return c.byAddress[p.Address] == nil })
}

// Version changes whenever Peers does, or the Zone or Weight of one.
func (ps *peers) Version() uint64 { return ps.version }

// Peers returns the other relays: those believed to take sessions, and the
// rest. While the Bus is down, any of the rest may have come back unnoticed.
func (ps *peers) Peers() (usable, rest []session.Address) {
	for _, p := range ps.list {
		if p.usable() {
			usable = append(usable, p.Address)
		} else {
			rest = append(rest, p.Address)
		}
	}
	return usable, rest
}

// Usable reports whether a peer is believed to take sessions.
func (ps *peers) Usable(relay session.Address) bool {
	p := ps.byAddress[relay]
	return p != nil && p.usable()
}

// LastLoad returns a peer's figures as they were last heard, however long ago, or else the zero Load.
func (ps *peers) LastLoad(relay session.Address) Load {
	if p := ps.byAddress[relay]; p != nil {
		return p.Load
	}
	return Load{}
}

// Loads returns the figures of the peers heard lately, by address.
func (ps *peers) Loads(now units.Instant) []Load {
	var loads []Load
	for _, p := range ps.list {
		if ps.current(now, p) {
			loads = append(loads, p.Load)
		}
	}
	return loads
}

// Unheard returns the peers that Loads leaves out, each as it was last heard.
func (ps *peers) Unheard(now units.Instant) []Load {
	var loads []Load
	for _, p := range ps.list {
		if !ps.current(now, p) {
			loads = append(loads, p.Load)
		}
	}
	return loads
}

func (ps *peers) current(now units.Instant, p *peer) bool {
	return p.heardAt != 0 && now.Sub(p.heardAt) < ps.patience()
}

// Gone reports whether a peer has missed beats that others did not.
func (ps *peers) Gone(relay session.Address) bool {
	p := ps.byAddress[relay]
	return p != nil && p.gone
}

// Outdated reports whether a peer is gone, or has sent no fresh roster since it was.
func (ps *peers) Outdated(relay session.Address) bool {
	p := ps.byAddress[relay]
	return p != nil && p.outdated
}

// HeardAt returns when a peer was last heard, or zero.
func (ps *peers) HeardAt(relay session.Address) units.Instant {
	if p := ps.byAddress[relay]; p != nil {
		return p.heardAt
	}
	return 0
}

// ListedAt returns when a peer last told of all its cameras, or zero. Word of one that began since may have been lost.
func (ps *peers) ListedAt(relay session.Address) units.Instant {
	if p := ps.byAddress[relay]; p != nil {
		return p.listedAt
	}
	return 0
}

// Reached notes that a peer has answered by other means. If it is gone it stays so, but is not forgotten.
func (ps *peers) Reached(relay session.Address) {
	if p := ps.byAddress[relay]; p != nil && p.gone {
		p.heardOn = ps.busTime
	}
}

// Current reports whether a peer has been heard lately.
func (ps *peers) Current(now units.Instant, relay session.Address) bool {
	p := ps.byAddress[relay]
	return p != nil && ps.current(now, p)
}

// Room returns how many more viewers a peer welcomes. It is false if clients
// should not be sent there at all, as when it has not been heard lately.
func (ps *peers) Room(now units.Instant, relay session.Address) (int, bool) {
	p := ps.byAddress[relay]
	if p == nil || !p.usable() || !ps.current(now, p) {
		return 0, false
	}
	return p.Room - p.promised, true
}

// Promise notes that a viewer was sent to a peer. Without it, a crowd would
// all be sent to the same one between two of its beats.
func (ps *peers) Promise(relay session.Address) {
	if p := ps.byAddress[relay]; p != nil {
		p.promised++
	}
}

// Isolated reports whether the Bus is silent, though there are peers to hear.
func (ps *peers) Isolated(now units.Instant) bool {
	return len(ps.list) > 0 && ps.overdue(now, ps.lastHeard)
}

func (ps *peers) overdue(now, heardAt units.Instant) bool { return now.Sub(heardAt) > ps.beat()*5/4 }

// Doubted returns the peers that are not gone, and yet may have cameras that the Bus has not told of:
// they have missed a beat, or are new or back with some and have sent no fresh roster.
func (ps *peers) Doubted(now units.Instant) (relays []session.Address) {
	for _, p := range ps.list {
		if !p.gone && ((p.outdated || p.lapsed) && p.Cameras > 0 || !p.Draining && ps.overdue(now, p.heardAt)) {
			relays = append(relays, p.Address)
		}
	}
	return relays
}

// Knows reports whether an address is that of a peer.
func (ps *peers) Knows(relay session.Address) bool { return ps.byAddress[relay] != nil }

// Remote reports whether a peer may be serving clients though no relay can reach
// it, and have a seat: it says so, or it has fallen silent without a goodbye.
func (ps *peers) Remote(now units.Instant, relay session.Address) bool {
	p := ps.byAddress[relay]
	return p != nil && p.Ready && (p.CutOff && p.Viewers < p.Capacity || !ps.current(now, p) && p.Room > p.promised)
}
