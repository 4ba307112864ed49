package capacity

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// A policer that falls so far that almost nothing arrives looks like an outage, and gives no rate to go by.
// But an outage is one run of losses, and a full queue delays what it lets by.

const (
	// A trickle has leastDrips runs of losses or more, and loses perDrip packets for each that arrives.
	leastDrips, perDrip = 3, 4
	// It is over when so many have arrived in a row.
	flowing = 8
)

// trickle is a stretch in which the link lets a packet by now and then, at once, and drops the rest.
type trickle struct {
	runs, lost, arrived, inRow int
	seen                       bool // ever
}

// add takes a packet, and reports whether it is part of a trickle.
func (t *trickle) add(s *path.Sample, g *path.Gauge) bool {
	switch {
	case s.Lost:
		if t.inRow > 0 || t.lost == 0 {
			t.runs++
		}
		t.lost, t.inRow = t.lost+1, 0
		return false
	case t.lost == 0 || t.inRow >= flowing || s.Queue > g.Margin():
		*t = trickle{seen: t.seen}
		return false
	}
	t.arrived, t.inRow = t.arrived+1, t.inRow+1
	return t.runs >= leastDrips && t.lost > perDrip*t.arrived
}

// weighTrickle forgets the search for a bucket, if a policer has come into sight. It may not come back to its old rate.
func (b *Bounds) weighTrickle(s *path.Sample, g *path.Gauge) {
	if e := &b.known; b.trickle.add(s, g) && e.Limiter == Unknown && e.Searched > 0 && !b.probeExplains(s) {
		e.Searched, e.Low, b.before.Searched, b.before.Low = 0, 0, 0, 0
		b.trickle.seen, b.fellFrom = true, max(2*b.most, e.Likely, b.fellFrom)
	}
}

// probeExplains reports whether a packet is of a cluster that went beyond what had been searched. That reads the policer itself.
func (b *Bounds) probeExplains(s *path.Sample) bool {
	return s.Train != 0 && b.cluster.rate() > b.known.Searched.Times(moved)
}

// keptThroughTrickle returns the bucket that a policer may still have from before one. A search soon after finds it half empty.
func (b *Bounds) keptThroughTrickle() units.Bytes {
	if !b.trickle.seen {
		return 0
	}
	return b.fellFrom.In(deepestPolicer)
}
