package uplink

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// wholeLink is the Slope that a stay slot gives a full link, for the whole of it
	// that the crowd has. Its padding adds 14%, but TCP gives way to a third of that at once.
	wholeLink = 0.095
	// ceiling is the most of such a link that a crowd takes, and overrun the Slope past it.
	ceiling, overrun = 0.8, 0.08
	// So much evidence makes a crowd hold off, fall silent, and climb. A queue of its
	// own making drains in the silence.
	suspected, convinced, certain, mostEvidence = 2, 3, 6, 10
	// fierce is more loss than TCP would keep up.
	fierce = 0.08
	// owed is how long one who missed a climb that all could make may still make it.
	owed = time.Minute
	// chastened is how long a viewer lets the queue be, after a bid too large for it.
	chastened = 20 * time.Second
)

// rival is TCP on a crowd's link.
//
// It keeps the link full, so no slot passes and a bid cannot find the limit. But
// on a full link all padding goes into the queue. The slope of a stay slot then
// tells what part of the link the crowd has, and so whether it could have more.
type rival struct {
	on            bool
	evidence      int
	least, before time.Duration // queue met since the slot began, and in the last
	queued        bool          // that was long, before the last long train

	load    float64 // the crowd's part of the link
	weighed bool    // in this round
	heavy   bool    // enough to keep a queue by itself
	roomy   bool    // in the last round, nearly all could have climbed

	waited int // rounds with room since it last bid

	owedUntil, quietUntil units.Instant
}

func (r *rival) begin() { r.least = math.MaxInt64 }

func (r *rival) take(samples []path.Sample) {
	for i := range samples {
		if !samples[i].Lost {
			r.least = min(r.least, samples[i].Queue)
		}
	}
}

// look asks, just before the long train, whether the queue has emptied since the last.
func (r *rival) look(g *path.Gauge, st *Stance) {
	least, empty := min(r.least, g.Queue), g.Empty(max(4*st.Wire, st.Carried)) // a shared link is wide
	switch r.queued = least >= empty+g.Margin(); {
	case st.Hurt, g.Loss.Recent() > fierce, g.Loss.Usual() > fierce/3:
		r.evidence -= 2
	case least < empty:
		r.evidence--
	case r.heavy, least < r.before-g.Noise: // what an overload has left is draining
	case g.Tide.Running, r.queued:
		r.evidence += 2
	default:
		r.evidence++
	}
	r.evidence, r.before = min(max(r.evidence, 0), mostEvidence), least
	if r.on = r.evidence >= convinced || r.on && r.evidence > 0; !r.on {
		r.load = 0
	}
}

// stayed takes the reading of a stay slot.
func (r *rival) stayed(reading probe.Reading) {
	if r.heavy = reading.Slope > overrun; r.heavy && !reading.Behind {
		r.evidence = 0 // the link had room until the crowd filled it
	} else if !reading.Full && math.Abs(reading.Slope) < flat {
		r.evidence /= 2
	}
	if r.weighed = reading.Full && !reading.Lossy && reading.Slope > 0 && reading.Error < 2*sharp; r.weighed {
		load := reading.Slope / wholeLink
		r.load = max(load, (2*r.load+load)/3) // whenever TCP backs off, it reads too light
	}
}

// mayBid decides whether to bid, once in a round. Only the base layer gets leftovers.
func (r *rival) mayBid(now units.Instant, st *Stance, random *rand.Rand) bool {
	if r.evidence < certain || r.load == 0 || !r.weighed && st.Height > 0 || r.load > ceiling-0.05 || now < r.quietUntil {
		return false
	}
	// If all were on this viewer's layer, there would be room for so many to climb.
	part := (ceiling/r.load - 1) / (float64(st.Next)/float64(st.Hold) - 1)
	first := st.Height == 0 || r.roomy // the lowest have a round's start
	if r.roomy = part > 0.7; r.roomy && first {
		r.owedUntil = now.Add(owed)
	}
	if r.waited++; now < r.owedUntil || st.Height == 0 && random.Float64() < max(2*part, 0.35*float64(r.waited)) {
		r.waited = 0
	}
	return r.waited == 0
}

// tolerance returns the Slope that is no failure.
func (r *rival) tolerance(bidding bool) float64 {
	switch {
	case bidding && r.on:
		return ceiling - r.load
	case !bidding && (r.on || r.evidence >= suspected):
		return overrun
	}
	return 0
}

// settle takes the reading of a bid.
func (r *rival) settle(now units.Instant, reading probe.Reading) {
	if reading.Slope > r.tolerance(true)+reading.Error {
		r.quietUntil = now.Add(chastened)
	}
}

func (r *rival) moved() { r.owedUntil, r.roomy = 0, false }
