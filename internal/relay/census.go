package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// census is how the clients' paths are, for one sample of the relay's health. To look at thousands takes milliseconds,
// which is too long to hold the loops for. So each loop looks at its own, the first adds them up, and the sample waits for that.
type census struct {
	viewers, cameras health.Census
	choke            health.Choke
}

// censusTaking is the first loop's part in that. The clients of a loop that is late are left out.
type censusTaking struct {
	open       bool // the loops have been asked
	peersLossy bool
	pings      health.Counts
	sum        census
}

// beginCensus looks at the paths to the peers, and has the loops look at their clients'.
func (r *Relay) beginCensus(now units.Instant) {
	first := r.first()
	sum := census{viewers: health.Census{}, cameras: health.Census{}, choke: health.Choke{Peers: r.peersChoked()}}
	peersLossy, pings := r.peersLossy(now)
	first.census = censusTaking{open: true, peersLossy: peersLossy, pings: pings, sum: sum}
	r.onEachLoop(now, func(l *Relay, _ units.Instant) {
		own := l.countClients(peersLossy)
		if l == first {
			first.census.add(own)
		} else {
			l.config.Post(first.index, func(units.Instant) { first.census.add(own) })
		}
	})
}

func (r *Relay) countClients(peersLossy bool) census {
	own := census{viewers: make(health.Census, r.feeds), cameras: health.Census{}}
	for c := range r.outlets {
		for _, w := range r.watchersOf(c) {
			if w.terms.WebSocket { // TCP hides its losses
				continue
			}
			counts := health.Counts(w.feed.Delivery())
			if w.trail.Choked(counts) {
				own.choke.Choked++
			}
			own.choke.Viewers++
			own.viewers.Add(w.network(peersLossy), &w.trail, counts, w.feed.Layer())
		}
		if c.r != r {
			continue
		}
		if p := c.publisher(); p != nil && p.ingest != nil {
			packets, gaps := p.ingest.Gaps()
			own.cameras.Add(r.networkOf(p.ingest.Terms.Remote), &p.trail, health.Counts{Packets: packets, Lost: gaps}, media.Base)
		}
	}
	return own
}

func (t *censusTaking) add(part census) {
	if !t.open {
		return
	}
	t.sum.viewers.Merge(part.viewers)
	t.sum.cameras.Merge(part.cameras)
	t.sum.choke.Viewers += part.choke.Viewers
	t.sum.choke.Choked += part.choke.Choked
}
