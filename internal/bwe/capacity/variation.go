package capacity

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The constants were searched for on recorded links: see journal/decisions/layers/a-margin-from-the-links-own-variation.md.
const (
	// The rate is read over each spell of the time that a frame may wait, since a queue rides out any shorter dip.
	spell = media.Deadline
	// An outage stops every layer, so no packet counts for more of a spell than longestWait.
	longestWait = spell / 2
	// A spell's rate is kept within these. Nothing is decided beyond them, and one such spell would outweigh many.
	slowestSpell, fastestSpell = 100 * units.Kbps, 20 * units.Mbps
	// The link's habits are those of the last habitMemory, and its present state that of the last stateMemory.
	habitMemory, stateMemory = 10 * time.Second, 900 * time.Millisecond
	// The margin is so many times the mean shortfall.
	shortfalls = 1.5
)

// variation derives a margin from how the link has lately varied. A calm link gets next to none, and one that often dips a wide one.
//
// It averages logarithms over time. So a fade counts by how long it lasted, and not by how many bytes waited in it.
type variation struct {
	served        service // in the spell under way
	elapsed, seen time.Duration

	usual, present float64 // the logarithm of the rate, over each memory
	shortfall      float64 // the mean by which a spell falls under the usual
}

// add takes so many bytes, the time that the link spent on them, and the time since those before.
func (v *variation) add(bytes, seconds float64, elapsed time.Duration) {
	v.served.bytes += bytes
	v.served.seconds += seconds
	v.elapsed += elapsed
	if v.elapsed < spell {
		return
	}
	weight := func(memory time.Duration) float64 { return float64(v.elapsed) / float64(v.elapsed+memory) }
	level := math.Log(float64(min(max(v.served.rate(), slowestSpell), fastestSpell)))
	v.usual += (level - v.usual) * weight(min(habitMemory, v.seen))
	v.present += (level - v.present) * weight(min(stateMemory, v.seen))
	v.shortfall += (max(0, v.usual-level) - v.shortfall) * weight(habitMemory)
	v.served, v.elapsed, v.seen = service{}, 0, v.seen+v.elapsed
}

// dependable returns the rate that the link seldom falls under for as long as a frame may wait, or less if it is in a fade.
func (v *variation) dependable() units.Bitrate {
	return units.Bitrate(math.Exp(min(v.usual-shortfalls*v.shortfall, v.present)))
}
