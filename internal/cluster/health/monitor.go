package health

import (
	"math/bits"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// journal/decisions/cluster/leaving-a-bad-relay.md has the runs behind these.
const (
	// SampleEvery is how often a Monitor is given a Sample. It remembers window of them, and
	// suspects what leastBad of them show. One hiccup shows in three at most.
	SampleEvery      = 500 * time.Millisecond
	window, leastBad = 16, 5
	// A sample is bad if widespread of a relay's networks are lossy, and those are at least leastNetworks.
	// Fewer are enough while its paths to all peers are lossy too.
	widespread                        = 0.6
	leastNetworks, leastNetworksAgain = 8, 3
	// A throttle loses packets only until enough viewers have given up a layer. So after a bad sample, those count too
	// in which leastLowered networks have yet to get it back. Then leastHurt samples are needed in all.
	leastLowered, leastHurt = 3, 8
	// A relay flaps if it has had flaps outages within flapsWithin. It suspects that until suspectFor after the last.
	flaps, flapsWithin, suspectFor = 3, time.Minute, 6 * time.Second
	// A cut heals one session at a time, so an outage within sameOutage of the last is part of it, unless that
	// is its mostRelapses'th return after a break of leastBreak.
	sameOutage, leastBreak, mostRelapses = time.Second, 200 * time.Millisecond, 3
	// A relay stays impaired until it has shown nothing for leastHold, and for twice as long each time, up to mostHold.
	// With no clients it cannot show a throttle or a slow core, so it finds out only by taking some again.
	leastHold, mostHold = 20 * time.Second, 10 * time.Minute
	// Its Pings can show a loss. That is still the fault that impaired it while they lose stillLosing, which is over lossyShare each way.
	stillLosing = 0.05
)

// Sample is what a relay has measured of itself.
type Sample struct {
	Viewers, Cameras Census
	Seated           int    // viewers
	PeersLossy       bool   // see Report
	Pings            Counts // to its peers, since the last sample
	// Short says that it holds layers back and has no CPU to return them, and Behind that its frames are late even so.
	Short, Behind bool
	// Stalled says that it has since the last sample. Stolen is the share of the CPU time that its machine wanted which the host withheld.
	Stalled bool
	Stolen  float64
}

// history has a bit for each sample of the window, the newest lowest.
type history uint16

func (h *history) note(bad bool) {
	if *h <<= 1; bad {
		*h |= 1
	}
}

func (h history) count() int { return bits.OnesCount16(uint16(h)) }

// clients is what the samples have shown of viewers, or of cameras.
type clients struct {
	tallies [window]Tally
	bad     history
	hurt    history // bad, or in the wake of that
}

// note takes a sample. Networks that were never clean count only if there is other evidence against the relay.
func (c *clients) note(census Census, peersLossy, relapse bool) {
	all, counted := census.tally(peersLossy)
	least := leastNetworks
	if peersLossy {
		least = leastNetworksAgain
	}
	if peersLossy || relapse {
		counted = all
	}
	copy(c.tallies[1:], c.tallies[:])
	c.tallies[0] = all
	c.bad.note(counted.Lossy >= least && counted.share() >= widespread)
	c.hurt.note(c.bad&1 != 0 || c.bad != 0 && census.lowered() >= leastLowered)
}

func (c *clients) suspect() bool {
	return c.bad.count() >= leastBad || c.bad != 0 && c.hurt.count() >= leastHurt
}

func (c *clients) tally() (sum Tally) {
	for _, t := range c.tallies {
		sum = sum.plus(t)
	}
	return sum
}

// Monitor is one relay's health.
type Monitor struct {
	viewers, cameras clients
	peersLossy       bool
	pings            [window]Counts
	short, behind    history
	burden           burden
	robbery          robbery

	outages  [flaps]units.Instant // when the last few began, the newest first
	outageAt units.Instant        // when it was last in one
	relapses int                  // of that one
	shakenAt units.Instant        // when it started, or last stalled

	impaired Cause
	hold     time.Duration // of the last impairment
	until    units.Instant // when that ends, or ended
}

// NewMonitor returns that of a relay which has just started.
func NewMonitor(now units.Instant) Monitor { return Monitor{shakenAt: now} }

// Note takes a Sample.
func (m *Monitor) Note(now units.Instant, s Sample) {
	m.peersLossy = s.PeersLossy
	copy(m.pings[1:], m.pings[:])
	m.pings[0] = s.Pings
	s.Viewers.joinCrowd()
	m.viewers.note(s.Viewers, s.PeersLossy, m.onProbation(now))
	m.cameras.note(s.Cameras, s.PeersLossy, m.onProbation(now))
	m.burden.note(s.Seated)
	m.robbery.note(s, m.impaired == CPU)
	m.short.note(s.Short)
	m.behind.note(s.Short && s.Behind)
}

// Outage says that the relay is out of touch with all its peers, or has just been.
func (m *Monitor) Outage(now units.Instant) {
	since := now.Sub(m.outageAt)
	if since > leastBreak {
		m.relapses++
	}
	if m.outageAt == 0 || since > sameOutage || m.relapses >= mostRelapses {
		copy(m.outages[1:], m.outages[:])
		m.outages[0], m.relapses = now, 0
	}
	m.outageAt = now
}

// Stalled says that the relay has stood still, so that a peer's outage may have been this relay's doing.
func (m *Monitor) Stalled(now units.Instant) { m.shakenAt = now }

func (m *Monitor) onProbation(now units.Instant) bool {
	return m.hold > 0 && now.Sub(m.until) < mostHold
}

func (m *Monitor) flapping(now units.Instant) bool {
	first := m.outages[flaps-1]
	return first != 0 && m.outages[0].Sub(first) < flapsWithin && now.Sub(m.outageAt) < suspectFor
}

func (m *Monitor) starved() bool {
	return m.short&1 != 0 && m.short.count()+m.behind.count() >= leastBad
}

// Suspects returns the trouble that the relay's own measurements show, if any. A relay that is short of CPU loses packets too.
func (m *Monitor) Suspects(now units.Instant) Cause {
	switch {
	case m.starved(), m.robbery.suspect():
		return CPU
	case m.flapping(now):
		return Flapping
	case m.viewers.suspect(), m.cameras.suspect():
		return PacketLoss
	}
	return ""
}

// Calm reports whether no sample of the window has been bad.
func (m *Monitor) Calm() bool { return m.viewers.bad|m.cameras.bad|m.short == 0 }

// Impaired returns the trouble that has been shown to be the relay's own, until its hold is over.
func (m *Monitor) Impaired() Cause { return m.impaired }

// Hold returns for how long an impaired relay must show no trouble.
func (m *Monitor) Hold() time.Duration { return m.hold }

// Report returns the relay's word, but for its Spare.
func (m *Monitor) Report(now units.Instant) Report {
	suspects := m.Suspects(now)
	if m.Full(now) && (suspects == "" || suspects == PacketLoss) {
		suspects = Load
	}
	return Report{
		Suspects: suspects, Impaired: m.impaired, Viewers: m.viewers.tally(), Cameras: m.cameras.tally(),
		PeersLossy: m.peersLossy, SteadyMs: now.Sub(max(m.shakenAt, m.outageAt)).Milliseconds(),
	}
}

// Judge begins, prolongs or ends an impairment.
func (m *Monitor) Judge(now units.Instant, region Region) {
	m.burden.review(now, region)
	if m.robbery.review(now, m.burden.viewers[0], region) {
		m.impaired, m.hold = "", 0
	}
	own, wasImpaired := m.ownFault(now, region), m.impaired != ""
	switch {
	case m.impaired == "" && m.blameLoad(now, region):
	case m.impaired == "" && own != "":
		if !m.onProbation(now) {
			m.hold = 0
		}
		m.impaired, m.hold = own, min(max(2*m.hold, leastHold), mostHold)
		m.until, m.burden.fullUntil = now.Add(m.hold), 0
	case m.impaired == "":
	case m.impaired == CPU && region.sharesShortage(func(r *Report) bool { return r.Impaired == CPU }): // they decided at once
		m.impaired, m.hold = "", 0
	case own != "", m.impaired == PacketLoss && m.losesPings() && region.blamesPeerPaths():
		m.until = now.Add(m.hold)
	case now >= m.until:
		m.impaired = ""
	}
	m.robbery.left = m.impaired == CPU && !m.starved() && (m.robbery.left || !wasImpaired)
}

// losesPings reports whether the paths to all peers have lost more over the window than paths that impair no relay do.
func (m *Monitor) losesPings() bool {
	var sum Counts
	for _, c := range m.pings {
		sum = sum.Plus(c)
	}
	return m.peersLossy && sum.Lost > 0 && float64(sum.Lost) >= stillLosing*float64(sum.Packets)
}

// ownFault returns what the relay suspects, if its peers' reports show that the fault is not theirs too.
func (m *Monitor) ownFault(now units.Instant, region Region) Cause {
	cause, own := m.Suspects(now), false
	switch cause {
	case CPU:
		own = !region.sharesShortage(func(r *Report) bool { return r.Suspects == CPU || r.Impaired == CPU })
	case Flapping:
		own = region.steadyFor(now.Sub(m.outages[flaps-1]))
	case PacketLoss:
		viewers, cameras := region.tallies()
		own = m.viewers.standOut(viewers, m.peersLossy, region) || m.cameras.standOut(cameras, m.peersLossy, region)
	}
	if !own || !region.MostlyWell() {
		return ""
	}
	return cause
}

// standOut reports whether these clients do far worse than those of the peers. If the peers have too few to tell, the paths between relays decide.
func (c *clients) standOut(theirs Tally, peersLossy bool, region Region) bool {
	const leastEvidence, worseBy = leastNetworksAgain * window, 3
	if theirs.Networks < leastEvidence {
		return c.suspect() && peersLossy && region.blamesPeerPaths()
	}
	return c.suspect() && c.tally().share() >= worseBy*theirs.share()
}
