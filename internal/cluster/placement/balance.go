package placement

import "math"

// Tolerance is how far from the mean of its region a relay's load may be before viewers are moved. Each move costs
// its viewers a keyframe and two handshakes, so loads that merely drift are left alone.
const Tolerance = 0.12

// Load returns the share of the relay's seats that would be taken, with so many more viewers.
func (r Relay) Load(more int) float64 { return 1 - float64(r.Free-more)/float64(max(r.Weight, 1)) }

// Load returns the share of all the relays' seats that are taken.
func (f Fleet) Load() float64 {
	var all Relay
	for _, r := range f {
		all.Free, all.Weight = all.Free+r.Free, all.Weight+r.Weight
	}
	return all.Load(0)
}

// Fits reports whether one of a region's relays could take so many more viewers, and not have to pass any on.
func (f Fleet) Fits(to Relay, viewers int) bool {
	return to.Open && !to.Short && to.Free >= viewers && to.Load(viewers) <= f.Load()+Tolerance
}

// Uneven reports whether one relay is so far above the mean load, or another so far below it, that viewers should move.
func Uneven(from, to Relay, mean, tolerance float64) bool {
	return from.Load(0) > mean+tolerance || to.Load(0) < mean-tolerance
}

// Gain returns how much more even a region's loads are once some viewers have moved, given their mean. It is positive only if
// the move is worth making. Each such move lowers the sum of squared loads, so no series of them leads back to where it began.
func Gain(from, to Relay, viewers int, mean float64) float64 {
	if to.Short || to.Load(viewers) > mean+Tolerance || to.Free < viewers || to.Load(viewers) > from.Load(0)-Tolerance/2 {
		return 0
	}
	cost := func(r Relay, more int) float64 { return math.Pow(r.Load(more)-mean, 2) }
	return cost(from, 0) + cost(to, 0) - cost(from, -viewers) - cost(to, viewers)
}

// Surplus returns how many viewers can go from one relay to another before either passes the mean load.
func Surplus(from, to Relay, mean float64) int {
	if to.Short {
		return 0
	}
	return int(min((from.Load(0)-mean)*float64(from.Weight), (mean-to.Load(0))*float64(to.Weight)))
}
