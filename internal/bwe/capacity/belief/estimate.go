package belief

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// The quantiles that an Estimate gives. A climb that fails costs more than a question too many.
	low, likely, high = 0.02, 0.4, 0.96
	// Video alone never shows that it takes too much of a policer, so that mistake would last, and
	// counts for more. Beside TCP no layer is too much if it gets through, so Low is less cautious.
	policerWeight, lowBesideTCP = 50, 0.03
	// A radio's bounds are drawn in: no padding would make them sure, or keep them so.
	onRadio = 0.27
	// furthest is how many times our rate can be vouched for beside TCP, whose own packets hide the effect of small frames.
	furthest = 6
	// unpoliced is the probability of a policer under which a probe takes no care for one.
	unpoliced = 0.005
	// shallowest is the bucket, in packets, under which even one frame must be spaced out.
	shallowest = 4
)

// moments sum up the hypotheses in one cell, with capacities as multiples of its lower edge.
type moments struct{ weight, sum, squares float64 }

type distribution [cells]moments

// quantile returns the rate that the capacity is under with probability p. Within a cell,
// capacities are taken to be spread evenly about their mean.
func (d *distribution) quantile(p float64) units.Bitrate {
	cell := 0
	for ; cell < cells-1 && d[cell].weight <= p; cell++ {
		p -= d[cell].weight
	}
	m := &d[cell]
	mean := m.sum / m.weight
	halfWidth := math.Sqrt(3 * max(m.squares/m.weight-mean*mean, 0))
	return units.Bitrate(max(mean+halfWidth*(2*p/m.weight-1), 1) / edges[cell])
}

// summary is the belief, summed up.
type summary struct {
	distribution
	of [kinds]float64 // the probability of each kind
	// The probabilities of a policer whose bucket has never been emptied, and of one too shallow for a frame.
	hidden, shallow float64
}

func (g *grid) summarize(s *summary) {
	for k := range kinds {
		for cell, h := range g.each(k) {
			m, x := &s.distribution[cell], edges[cell]/h.perBit
			m.weight, m.sum, m.squares = m.weight+h.weight, m.sum+h.weight*x, m.squares+h.weight*x*x*(1+h.pp)
			if s.of[k] += h.weight; k != policed {
				continue
			}
			if s.hidden += h.weight * (1 - h.emptied); h.depth < shallowest*packetBits*h.perBit {
				s.shallow += h.weight * h.emptied
			}
		}
	}
}

// conclude works out the Estimate.
func (b *Belief) conclude() {
	var s summary
	b.grid.summarize(&s)
	risk := max(low/(1+policerWeight*s.hidden), low/4) + lowBesideTCP*s.of[elastic] + onRadio*s.of[radio]
	e := capacity.Estimate{
		Low: s.quantile(risk), Likely: s.quantile(likely), High: s.quantile(high - onRadio*s.of[radio]),
		Policed: s.of[policed] > 0.5, Elastic: s.of[elastic] > 0.5, Bucket: units.Bytes(b.deepest / 8),
		// Once packets are spaced out, nothing shows it any more.
		Shallow: s.shallow > 0.9 || b.estimate.Shallow && b.deepest < 2*shallowest*packetBits,
	}
	if e.Limited = s.quantile(2*likely) < e.Likely.Times(step*step); !e.Limited {
		e.Likely = max(e.Low, s.quantile(likely/4))
	}
	if e.Elastic {
		e.Low = min(e.Low, units.Bitrate(furthest*b.sending))
	}
	if s.of[policed] < unpoliced || e.Shallow {
		e.Searched = capacity.Unbounded
	}
	b.estimate = e
}

// Median implements probe.Forecast.
func (b *Belief) Median() units.Bitrate {
	if b.baseline.frames == 0 {
		return 0
	}
	var d summary
	b.grid.summarize(&d)
	return d.quantile(0.5)
}

// Bears implements probe.Forecast. A policer bears any cluster, since it drops only the padding.
func (b *Belief) Bears(rate units.Bitrate, queue time.Duration, risk float64) time.Duration {
	const shortest, perOctave = 0.001, 4
	if b.baseline.frames == 0 {
		return 0
	}
	var harmed [12 * perOctave]float64 // the weight of links that bear it for so long
	for k := range kinds {
		for _, h := range b.grid.each(k) {
			excess, room := float64(rate)*h.perBit-1, seconds(queue)-h.queue
			if k == elastic {
				// TCP fills the queue until it drops, and it would drop video too.
				excess, room = (float64(rate)-b.sending)*h.perBit, min(seconds(queue), 0.8*b.peak-h.queue)
			}
			if k != policed && excess > 0 {
				lasts := max(room/(h.gain*excess), shortest)
				if k == elastic {
					lasts = min(lasts, 0.15) // it gives way, and shows no more
				}
				harmed[min(int(perOctave*math.Log2(lasts/shortest)), len(harmed)-1)] += h.weight
			}
		}
	}
	i := 0
	for ; i < len(harmed)-1 && harmed[i] <= risk; i++ {
		risk -= harmed[i]
	}
	if i == 0 {
		return 0
	}
	return time.Duration(shortest * math.Exp2((float64(i)+0.5)/perOctave) * float64(time.Second))
}
