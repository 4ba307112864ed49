package belief

import (
	"iter"
	"math"
	"math/bits"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
)

const (
	// The cells run from lowest, in bits a second, to 18 Mbps. The last has no upper edge.
	cells, lowest, step = 40, 150e3, 1.13
	cellVariance        = (step - 1) * (step - 1) / 9
	// elasticCells is how many cells lower a link's capacity is beside a download: elasticShare.
	elasticCells = 5
	// negligible is the weight under which a hypothesis is dropped, until the link may have changed to it.
	negligible = 1e-7
	// How often in a second a link jumps to any other, and only changes its kind.
	jumps, turns = 0.01, 0.01
	// wander is the variance that the logarithm of a radio's rate gains in a second.
	wander = 0.3 * 0.3
	// distrust is the weight left to links that another relay had ruled out.
	distrust = 0.005
)

var prior = [kinds]float64{plain: 0.35, shared: 0.1, shaped: 0.15, policed: 0.15, radio: 0.15, elastic: 0.1}

// edges holds each cell's lower edge, in seconds a bit.
var edges = func() (edges [cells + 1]float64) {
	for cell := range cells {
		edges[cell] = 1 / (lowest * math.Pow(step, float64(cell)))
	}
	edges[cells] = fastest
	return edges
}()

// grid holds a hypothesis for each kind of link and each cell of capacities.
type grid struct {
	live      [kinds]uint64 // a bit for each cell whose hypothesis is not negligible
	unchanged float64       // seconds since the link was last allowed to change
	all       [kinds][cells]hypothesis
}

// each visits the hypotheses of one kind that are not negligible.
func (g *grid) each(k kind) iter.Seq2[int, *hypothesis] {
	return func(yield func(int, *hypothesis) bool) {
		for live := g.live[k]; live != 0; live &= live - 1 {
			if cell := bits.TrailingZeros64(live); !yield(cell, &g.all[k][cell]) {
				return
			}
		}
	}
}

// begin sets the prior, by what another relay had learnt, if anything.
func (g *grid) begin(was *capacity.Estimate, l *baseline) {
	likely := 1 / float64(max(was.Likely, was.Low, 1))
	for k := range kinds {
		for cell := range cells {
			h := g.raise(k, cell, prior[k]/cells, 0, l)
			switch {
			case was.Low == 0:
			case was.Policed && k != policed, k == radio, k == elastic:
				h.weight *= distrust
			case was.Limited && edges[cell] > likely && likely >= edges[cell+1]:
				h.weight, h.perBit, h.pp = h.weight*cells, likely, cellVariance/9
			case was.Limited || edges[cell]*float64(was.Low) > 1:
				h.weight *= distrust
			}
		}
	}
}

// age lets the link change in so many seconds. Hypotheses that it may have changed to are
// raised seldom, unless there has been a surprise, since each costs work until it is refuted.
func (g *grid) age(elapsed float64, surprised bool, carried, delay float64, l *baseline) {
	g.wander(elapsed, delay, l)
	if g.unchanged += elapsed; g.unchanged < 2*calmSpan && (!surprised || g.unchanged < 0.1) {
		return
	}
	var link [cells + elasticCells]float64 // the weight of each rate of the link itself
	var of [kinds]float64                  // a kind that has shown itself is likely to stay
	for k := range kinds {
		for cell, h := range g.each(k) {
			link[linkCell(k, cell)] += h.weight
			if !h.hasBucket() || h.emptied > 0.5 {
				of[k] += h.weight
			}
		}
	}
	for k := range kinds {
		for cell := cells - 1; cell >= 0 && (surprised || edges[cell+1]*carried < 1); cell-- { // a slower link would have surprised
			g.raise(k, cell, g.unchanged*((prior[k]+of[k])*(jumps/2/cells)+prior[k]*turns*link[linkCell(k, cell)]), delay, l)
		}
	}
	g.unchanged = 0
}

func linkCell(k kind, cell int) int {
	if k == elastic {
		return cell + elasticCells
	}
	return cell
}

// wander lets a radio's rate diffuse into the neighbouring cells.
func (g *grid) wander(elapsed, delay float64, l *baseline) {
	if g.live[radio] == 0 {
		return
	}
	var leaving [1 + cells + 1]float64
	share := min(elapsed*wander/(2*square(step-1)), 0.3)
	for cell, h := range g.each(radio) {
		leaving[1+cell] = share * h.weight
		h.weight -= 2 * leaving[1+cell]
	}
	leaving[0], leaving[1+cells] = leaving[1], leaving[cells]
	for cell := range cells {
		if arriving := leaving[cell] + leaving[cell+2]; arriving > negligible {
			g.raise(radio, cell, arriving, delay, l)
		}
	}
}

// raise adds weight to a hypothesis. If that is more than it has, it starts afresh from the last delay.
func (g *grid) raise(k kind, cell int, weight, delay float64, l *baseline) *hypothesis {
	h := &g.all[k][cell]
	if weight > h.weight {
		*h = hypothesis{kind: k, weight: h.weight, perBit: edges[cell] * (2 / (1 + step)), gain: 1, qq: square(l.noise), pp: cellVariance}
		switch k {
		case shared:
			h.gain, h.gg = 0.5, square(0.3)
		case shaped:
			h.gain, h.gg = 0.9, square(0.2)
		case elastic:
			h.gain, h.gg = elasticShare, elasticTurn
		}
		h.floor = l.floor(h.gain*h.perBit) - l.shifted
		if h.confine(cell, l.noise); !h.hasBucket() {
			h.queue = max(delay-h.floor, 0)
		}
	}
	h.weight, g.live[k] = h.weight+weight, g.live[k]|1<<cell
	return h
}

// normalize makes weights that sum to total into probabilities, and drops the negligible.
func (g *grid) normalize(total float64) {
	scale := 1 / total
	for k := range kinds {
		for cell, h := range g.each(k) {
			if h.weight *= scale; h.weight < negligible {
				h.weight, g.live[k] = 0, g.live[k]&^(1<<cell)
			}
		}
	}
}
