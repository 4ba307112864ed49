package selector

import (
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// The 85% rule. A layer must be sent if its wire rate is within 85% of the
// link, and must not be if even its payload is over. Between the two lies a
// band about 5% wide, and the hysteresis fits inside it.
const (
	share = 0.85
	// How far up the band a link must be to climb on to a layer, and to stay.
	climbAt, stayAt = 0.75, 0.45
	// On a rough link a layer need only be sent within 80%, so the band is over
	// twice as wide. Its upper part leaves room for repairs.
	roughClimbAt, roughStayAt = 1.75, 1.45
)

// Wire returns a layer's rate with its headers.
func Wire(r media.Rung) units.Bitrate { return r.Rate.Times(1.05) + 10*units.Kbps }

// needs returns the capacity that lies so far up a layer's band.
func needs(r media.Rung, up float64) units.Bitrate {
	return (r.Rate + (Wire(r) - r.Rate).Times(up)).Times(1 / share)
}

// Needs returns the capacity that a layer needs to be taken, on a link that loses nothing.
func Needs(r media.Rung) units.Bitrate { return needs(r, climbAt) }

// Highest returns the highest live layer up to limit, or else the lowest live
// one, or NoLayer.
func Highest(ladder *media.Ladder, limit media.Layer) media.Layer {
	best := media.NoLayer
	for l := media.Base; l < media.MaxLayers; l++ {
		if ladder[l].Live && (l <= limit || best == media.NoLayer) {
			best = l
		}
	}
	return best
}

// Above returns the next live layer above l, or NoLayer.
func Above(ladder *media.Ladder, l media.Layer) media.Layer {
	for l++; l < media.MaxLayers; l++ {
		if ladder[l].Live && ladder[l].Rate > 0 {
			return l
		}
	}
	return media.NoLayer
}

// Fitting returns the highest layer under l whose wire rate is within rate, or Base.
func Fitting(ladder *media.Ladder, l media.Layer, rate units.Bitrate) media.Layer {
	for l--; l > media.Base; l-- {
		if ladder[l].Live && Wire(ladder[l]) <= rate {
			return l
		}
	}
	return media.Base
}
