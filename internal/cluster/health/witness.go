package health

import (
	"slices"
	"time"
)

// Peer is another relay of the region, as last heard.
type Peer struct {
	Ready             bool // it takes sessions, and can be reached
	Viewers, Capacity int
	Room              int     // its free seats, less those that it keeps for a failure
	Report            *Report // nil if it has given none, as one of an earlier version never does
}

// Well reports whether the peer says that it has no trouble.
func (p Peer) Well() bool { return p.Ready && p.Report != nil && !p.Report.Troubled() }

func (p Peer) full() bool { return p.Ready && p.Report.Suspicion() == Load }

// Region is all the other relays of a relay's region, even those that are down, unless they have said goodbye.
type Region []Peer

func (r Region) count(test func(Peer) bool) (n int) {
	for _, p := range r {
		if test(p) {
			n++
		}
	}
	return n
}

// half reports whether so many peers are at least half of the region, with the relay that asks.
func (r Region) half(peers int) bool { return 2*peers > len(r) }

// MostlyReady reports whether half of the region is ready without the relay that asks.
func (r Region) MostlyReady() bool { return r.half(r.count(func(p Peer) bool { return p.Ready })) }

// MostlyWell reports whether half of the region is ready and has told of no trouble, and some peer says that it is well.
func (r Region) MostlyWell() bool {
	untroubled := r.count(func(p Peer) bool { return p.Ready && !p.Report.Troubled() })
	return r.half(untroubled) && slices.ContainsFunc(r, Peer.Well)
}

// sharesShortage reports whether over a fifth of the peers are short of CPU, by a test of their reports. The region then has
// too much load, and relays that emptied themselves would only push the others over.
func (r Region) sharesShortage(short func(*Report) bool) bool {
	return 5*r.count(func(p Peer) bool { return p.Report != nil && short(p.Report) }) > len(r)
}

// level returns the share of their seats that the relays in service would have taken, if their viewers were spread evenly.
func (r Region) level(self Peer) float64 {
	viewers, seats := self.Viewers, self.Capacity
	for _, p := range r {
		if p.Ready {
			viewers, seats = viewers+p.Viewers, seats+p.Capacity
		}
	}
	return float64(viewers) / float64(max(seats, 1))
}

// Seats returns how many viewers each peer can take from a relay. All relays in trouble hear the same reports, so each counts
// on a part of the spare seats, by its viewers. Once load has made any relay lose packets, no peer is filled past the region's level.
func (r Region) Seats(self Peer) (each []int, total int) {
	level := 1.0
	if self.full() || slices.ContainsFunc(r, Peer.full) {
		level = r.level(self)
	}
	own, all := max(self.Viewers, 1), max(self.Viewers, 1)
	for _, p := range r {
		if p.Report.Troubled() {
			all += max(p.Viewers, 0)
		}
	}
	each = make([]int, len(r))
	for i, p := range r {
		if !p.Well() {
			continue
		}
		spare := p.Report.Spare
		if level < 1 {
			spare = min(spare, int(level*float64(p.Capacity))-p.Viewers)
		}
		if spare > 0 {
			each[i] = max(spare*own/all, 1)
			total += each[i]
		}
	}
	return each, total
}

// tallies returns those of the peers that are well.
func (r Region) tallies() (viewers, cameras Tally) {
	for _, p := range r {
		if p.Well() {
			viewers, cameras = viewers.plus(p.Report.Viewers), cameras.plus(p.Report.Cameras)
		}
	}
	return viewers, cameras
}

// blamesPeerPaths reports whether a relay whose paths to all peers are lossy is alone in that. Its only peer has no other path to try.
func (r Region) blamesPeerPaths() bool {
	return slices.ContainsFunc(r, func(p Peer) bool { return p.Well() && (!p.Report.PeersLossy || len(r) == 1) })
}

// steadyFor reports whether some peer that is well has had no outage or stall for so long.
func (r Region) steadyFor(span time.Duration) bool {
	return slices.ContainsFunc(r, func(p Peer) bool { return p.Well() && p.Report.SteadyMs > span.Milliseconds() })
}
