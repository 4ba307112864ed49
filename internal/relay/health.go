package relay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Package health decides whether this relay is impaired. This file gives it the facts, and takes the relay out of service if so.

const (
	// A path to a peer counts as lossy for spoiltFor after a loss, since it carries few Pings. One that is queuedBy late has met a queue.
	spoiltFor, queuedBy = 2 * time.Second, 20 * time.Millisecond
	// A relay that is out of service and hears nobody stays so for aloneFor. If it flaps, it would otherwise return in each outage.
	aloneFor = 5 * time.Second
	// A stall of longStall freezes every picture, and so counts as an outage.
	longStall = 300 * time.Millisecond
	// A loop that holds layers back is short of CPU while it works for this share of its time.
	stillShort = 0.7
)

// wellbeing is a relay's health, and what it has done about that.
type wellbeing struct {
	health.Monitor
	report     *health.Report // for its beats; nil while no relay of the region has trouble
	withdrawn  bool           // it is impaired, and the others can do without it
	sampledAt  units.Instant
	watchedAt  units.Instant
	stalls     int64 // of all loops, by the last sample
	evacuation evacuation
	hiccups    health.Hiccups
}

// pings counts a neighbour's, for the relay's health.
type pings struct {
	health.Counts
	trail    health.Trail
	open     int64 // sent since the count was last settled, and not answered
	spoiltAt units.Instant
}

// answered takes a Pong. Once the newest Ping has been answered, those that are still open were lost.
func (p *pings) answered(newest bool, queue time.Duration) {
	p.Packets, p.open = p.Packets+1, max(p.open-1, 0)
	if queue >= queuedBy {
		p.Queued++
	}
	if newest {
		p.Packets, p.Lost, p.open = p.Packets+p.open, p.Lost+p.open, 0
	}
}

// watchHealth is called with each look at the sentinels.
func (r *Relay) watchHealth(now units.Instant) {
	h := &r.health
	gap := now.Sub(h.watchedAt)
	if h.watchedAt = now; gap > cutAfter {
		h.Stalled(now)
	}
	if r.reach.heard != 0 && (r.reach.cutOff && !r.reach.lone || gap > longStall) {
		h.Outage(now)
	}
	taking := &r.first().census
	if !taking.open {
		if now.Sub(h.sampledAt) < health.SampleEvery || r.config.Heedless {
			return
		}
		if r.config.Egress != 0 {
			r.within(now, allLoops, r.measureEgress)
		}
		r.beginCensus(now)
		h.sampledAt = now
		if r.several {
			return
		}
	}
	r.reviewHiccups(now, taking.sum.choke)
	h.Note(now, r.sampleHealth(taking))
	*taking = censusTaking{}
	r.reviewHealth(now)
}

func (r *Relay) sampleHealth(taken *censusTaking) health.Sample {
	s := health.Sample{Viewers: taken.sum.viewers, Cameras: taken.sum.cameras, Seated: r.seats.taken, PeersLossy: taken.peersLossy, Pings: taken.pings}
	var stalls int64
	for _, l := range r.loops {
		noted := l.lastNoted()
		lowered, behind := l.strain.overload.depth > 0, noted.behind
		s.Short = s.Short || lowered && (behind || l.strain.means[0].Loop >= stillShort)
		s.Behind = s.Behind || behind
		stalls += noted.stalls
	}
	s.Stalled, r.health.stalls = stalls > r.health.stalls, stalls
	if r.config.Stolen != nil {
		s.Stolen = r.config.Stolen()
	}
	return s
}

// network returns a viewer's. Those who seem to share a bottleneck may count as one, whatever their
// addresses, unless the paths to the relay's peers show that the bottleneck may be its own.
func (w *watcher) network(peersLossy bool) health.Network {
	if !peersLossy && w.feed.Member().SuspectsNeighbours() {
		return health.Crowd(w.camera.name)
	}
	return w.r.networkOf(w.terms.Remote)
}

func (r *Relay) networkOf(client netip.AddrPort) health.Network {
	name := ""
	if site := r.config.Sites.Find(client.Addr()); site != nil {
		name = site.Name
	}
	return health.NetworkOf(name, client.Addr())
}

// peersLossy reports whether the paths to all near sentinels that answer have lately lost or delayed Pings, and counts their Pings since the last sample.
func (r *Relay) peersLossy(now units.Instant) (lossy bool, pings health.Counts) {
	paths, spoilt := 0, 0
	for _, relay := range r.reach.sentinels {
		n := r.neighbours[relay]
		if n == nil || !n.open || r.far(relay) {
			continue
		}
		pings = pings.Plus(n.pings.trail.Since(n.pings.Counts))
		if paths++; n.pings.trail.Spoilt(n.pings.Counts) {
			n.pings.spoiltAt = now
		}
		if n.pings.spoiltAt != 0 && now.Sub(n.pings.spoiltAt) < spoiltFor {
			spoilt++
		}
	}
	return paths > 0 && spoilt == paths, pings
}

// nearPeers returns the other relays of the region that have not said goodbye, and how they are.
func (r *Relay) nearPeers(now units.Instant) (peers []session.Address, region health.Region) {
	for _, peer := range r.Relays(now) {
		load := r.cluster.LastLoad(peer)
		if peer == r.config.Address || load.Draining || r.far(peer) {
			continue
		}
		peers, region = append(peers, peer), append(region, health.Peer{Ready: r.serves(now, peer), Viewers: load.Viewers, Room: load.Room, Capacity: load.Capacity, Report: load.Health})
	}
	return peers, region
}

// serves reports whether a peer takes sessions. The last beat of one that has died still says so.
func (r *Relay) serves(now units.Instant, peer session.Address) bool {
	return r.cluster.Usable(peer) && !r.outOfReach(now, peer)
}

// asPeer returns the relay as its peers have last heard of it, but for its viewers, which are as of now.
func (r *Relay) asPeer() health.Peer {
	return health.Peer{Ready: true, Viewers: r.seats.taken, Capacity: r.capacity(), Report: r.health.report}
}

func (r *Relay) reviewHealth(now units.Instant) {
	h := &r.health
	peers, region := r.nearPeers(now)
	h.Judge(now, region)
	before, wasWithdrawn := h.report, h.withdrawn
	h.withdrawn = r.mayWithdraw(now, region)
	h.report = r.healthReport(now, region)
	if isNews(before, h.report) || h.withdrawn != wasWithdrawn {
		r.cluster.Announce(now)
	}
	if owed, all := r.evacuees(now, region); owed > 0 || all {
		r.within(now, allLoops, func(now units.Instant) { r.evacuate(now, peers, region) })
	} else {
		r.evacuate(now, peers, region) // which then only counts
	}
	r.tellFeedsOfHealth(now)
}

// tellFeedsOfHealth keeps an impaired or full relay's measures of viewers' links from going with them.
func (r *Relay) tellFeedsOfHealth(now units.Instant) {
	calm, lossy := r.health.Calm() && !r.health.hiccups.UnderWay(), r.health.Impaired() != "" || r.health.Full(now)
	r.onEachLoop(now, func(l *Relay, _ units.Instant) {
		for c := range l.outlets {
			for _, w := range l.watchersOf(c) {
				if w.feed.Disown(lossy && c.move.hurried); calm && !lossy {
					w.feed.RelayWell()
				}
			}
		}
	})
}

// mayWithdraw reports whether the relay is to be out of service. It leaves only if the others can take all of
// its viewers, and returns as soon as they need it, however it is: a bad picture is better than none.
func (r *Relay) mayWithdraw(now units.Instant, region health.Region) bool {
	switch {
	case r.health.Impaired() == "":
		return false
	case !r.health.withdrawn:
		_, seats := region.Seats(r.asPeer())
		return region.MostlyWell() && seats > r.seats.taken
	case r.reach.cutOff && now.Sub(r.reach.heard) < aloneFor, now.Sub(r.reach.healed) < dialTimeout:
		return true
	}
	return region.MostlyReady() && slices.ContainsFunc(region, func(p health.Peer) bool { return p.Ready && p.Viewers < p.Capacity })
}

// healthReport returns the relay's word, or nil if nobody has trouble.
func (r *Relay) healthReport(now units.Instant, region health.Region) *health.Report {
	report := r.health.Report(now)
	if report.Suspects == "" && r.egress.excess > 0 {
		report.Suspects = health.Egress
	}
	if !report.Troubled() && !slices.ContainsFunc(region, func(p health.Peer) bool { return p.Report.Troubled() }) {
		return nil
	}
	report.Spare = r.spareForEvacuees()
	return &report
}

func isNews(before, after *health.Report) bool {
	if before == nil || after == nil {
		return after != nil || before.Troubled()
	}
	return before.Suspects != after.Suspects || before.Impaired != after.Impaired
}

// Impaired returns the trouble that the relay has found to be its own, if any, and whether it is out of service for that.
func (r *Relay) Impaired() (cause health.Cause, withdrawn bool) {
	return r.health.Impaired(), r.health.withdrawn
}
