package health

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A host's network has a limit that nobody may have stated, and its peers' networks are likely to have the same one.
// A relay that loses packets while it carries a missing peer's viewers may only have reached that limit. If it emptied
// itself, it would push its peers over theirs. So it calls itself full. See journal/bugs/cluster/a-cascade-of-lossy-relays.md.
const (
	// A peer's viewers arrive before the peer is known to be missing. So the relay's own are those that it had noticeWithin samples ago.
	noticeWithin = 6
	// A shortage lasts for evenAfter once the region is whole again, since the load takes that long to even out.
	evenAfter = time.Minute
	// Viewers come and go, a camera's at a time. So one count is higher than another only by this factor, and this number more.
	moreBy, fewViewers = 1.03, 4
)

func clearlyMore(viewers, than int) bool { return float64(viewers) > moreBy*float64(than)+fewViewers }

// burden is how many viewers a relay carries for others.
type burden struct {
	viewers    [noticeWithin]int // at each sample, the newest first
	own        int               // before the shortage
	peers      int
	shortUntil units.Instant
	fullUntil  units.Instant
}

func (b *burden) note(viewers int) {
	copy(b.viewers[1:], b.viewers[:])
	b.viewers[0] = viewers
}

// review begins or prolongs a shortage: a time in which some relay of the region has left, is down, or can take no viewers.
func (b *burden) review(now units.Instant, region Region) {
	if now >= b.shortUntil {
		b.own = b.viewers[noticeWithin-1]
	}
	missing := func(p Peer) bool { return !p.Ready || p.Report.Impairment() != "" || p.full() }
	short := len(region) < b.peers || slices.ContainsFunc(region, missing) || b.full(now)
	if short && b.own >= leastNetworks { // one that has just started knows nothing of what it can carry
		b.shortUntil = now.Add(evenAfter)
	}
	b.peers = len(region)
}

func (b *burden) borne(now units.Instant) bool {
	return now < b.shortUntil && clearlyMore(b.viewers[0], b.own)
}

func (b *burden) full(now units.Instant) bool { return now < b.fullUntil }

// excess returns how many viewers the relay has over both its own and a level.
func (b *burden) excess(level float64) int {
	return max(b.viewers[0]-max(b.own, int(moreBy*level)+1), 0)
}

// blameLoad reports whether the relay's losses are to be put down to its load, and if so makes it full. They are its own fault
// after all if lower layers have not stopped them for a whole window, while no peer in service loses any, or most carry as much and are well.
func (m *Monitor) blameLoad(now units.Instant, region Region) bool {
	borne := m.burden.borne(now)
	if m.Suspects(now) != PacketLoss || !borne && !m.Full(now) { // one that has just handed viewers on still remembers their losses
		return false
	}
	steady := m.viewers.bad.count() == window || m.cameras.bad.count() == window
	shared := slices.ContainsFunc(region, func(p Peer) bool { return p.full() || p.Ready && p.Report.Suspicion() == PacketLoss })
	coping := region.count(func(p Peer) bool { return p.Well() && !clearlyMore(m.burden.viewers[0], p.Viewers) })
	if steady && (!shared || 2*coping > region.count(func(p Peer) bool { return p.Ready })) {
		return false
	}
	if borne {
		m.burden.fullUntil = now.Add(leastHold)
	}
	return true
}

// Full reports whether the relay has lately lost packets under other relays' load. It stays in service, but wants no more viewers.
func (m *Monitor) Full(now units.Instant) bool { return m.burden.full(now) }

// Excess returns how many viewers a full relay is to hand on: those that it carries for others, as far as it has more than its share.
func (m *Monitor) Excess(self Peer, region Region) int {
	return m.burden.excess(region.level(self) * float64(self.Capacity))
}
