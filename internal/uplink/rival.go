package uplink

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// wholeLink is the Slope of a stay slot on a full link that the crowd has to itself.
	// Its padding adds 14%, and TCP gives way to a little of that at once.
	wholeLink = 0.095
	// overrun is the Slope at which the crowd is too much for the link, with TCP or without.
	overrun = 0.08
	// ceiling is the most of such a link that a crowd takes.
	ceiling = 0.8
	// A rival is believed in from so much evidence, until none is left.
	convinced, certain, mostEvidence = 3, 6, 10
	// fierce is more loss than TCP would keep up.
	fierce = 0.08
	// owed is how long one who missed a climb that all could make may still make it.
	owed = 60 * time.Second
	// chastened is how long a viewer lets the queue be, after a bid too large for it.
	chastened = 20 * time.Second
)

// rival is TCP on a crowd's link.
//
// It keeps the link full, so no slot passes and a bid cannot find the limit. But
// on a full link all padding goes into the queue. The slope of a stay slot then
// tells what part of the link the crowd has, and so whether it could have more.
type rival struct {
	on       bool
	evidence int
	queued   bool    // the slot begins behind a long queue
	heavy    bool    // the crowd is load enough to keep a queue by itself
	load     float64 // its part of the link
	weighed  bool    // in this round

	part float64 // of those on its layer who could have climbed, in the last round

	owedUntil, quietUntil units.Instant
}

// look takes the queue as it is before a slot's padding. One that a crowd has
// left behind drains from slot to slot, while TCP's mostly grows.
func (r *rival) look(g *path.Gauge, st *Stance) {
	sending := max(4*st.Wire, st.Carried)
	r.queued = g.Queue >= g.Empty(sending)+g.Margin()
	switch {
	case st.Hurt, g.Loss.Recent() > fierce, g.Loss.Usual() > fierce/3:
		r.evidence = max(r.evidence-2, 0)
	case g.Queue < g.Empty(sending):
		r.evidence = max(r.evidence-1, 0)
	case r.heavy:
	case g.Tide.Running, r.queued:
		r.evidence = min(r.evidence+2, mostEvidence)
	default:
		r.evidence = min(r.evidence+1, mostEvidence)
	}
	if r.on = r.evidence >= convinced || r.on && r.evidence > 0; !r.on {
		r.load = 0
	}
}

// stayed takes the reading of a stay slot.
func (r *rival) stayed(reading probe.Reading) {
	r.heavy = reading.Slope > overrun
	if r.heavy && !reading.Behind {
		r.evidence = 0 // the link had room until the crowd filled it
	}
	if r.weighed = reading.Full && !reading.Lossy && reading.Slope > 0 && reading.Error < 2*sharp; r.weighed {
		load := reading.Slope / wholeLink
		r.load = max(load, (2*r.load+load)/3) // whenever TCP backs off, it reads too light
	}
}

// mayBid decides whether to bid, once in a round.
func (r *rival) mayBid(now units.Instant, st *Stance, random *rand.Rand) bool {
	if r.evidence < certain || !r.weighed || r.load > ceiling-0.05 || now < r.quietUntil {
		return false
	}
	// If all were on this viewer's layer, there would be room for so many to climb.
	part := (ceiling/r.load - 1) / (float64(st.Next)/float64(st.Hold) - 1)
	before := r.part
	if r.part = part; part > 0.7 && (st.Height == 0 || before > 0.7) { // the lowest go first
		r.owedUntil = now.Add(owed)
	}
	return now < r.owedUntil || st.Height == 0 && random.Float64() < max(2*part, 0.3)
}

// tolerance returns the Slope that is no failure.
func (r *rival) tolerance(bidding bool) float64 {
	if bidding {
		return ceiling - r.load
	}
	return overrun
}
