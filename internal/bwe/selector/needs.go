package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Share is how much of a link video may take, and so the target's share of the capacity.
const Share = 0.85

// A layer must be sent if its wire rate is within the target, and must not be if
// even its payload is over. The hysteresis lies in the 5% between the two, at these
// shares of the way up.
const stayFrom, stayTo, climbFrom, climbTo = 0.1, 0.35, 0.55, 0.9

// Band is a stretch of target rates. A link that is known to be over From is good
// enough, and one that is known to be under To is not.
type Band struct{ From, To units.Bitrate }

// Need is what one layer asks of the target rate.
type Need struct {
	Live        bool
	Keyframe    units.Bytes
	Wire        units.Bitrate // its rate with headers; zero until it is measured
	Stay, Climb Band          // Climb is zero if its keyframes cannot be on time at any rate
}

// Needs has a Need for each layer.
type Needs [media.MaxLayers]Need

// Wire returns a layer's rate with its headers.
func Wire(r media.Rung) units.Bitrate { return r.Rate.Times(1.05) + 10*units.Kbps }

// NeedOf returns what a layer needs, if repairs add overhead to it and its keyframe
// has room to cross the link in.
func NeedOf(r *media.Rung, overhead float64, room time.Duration) Need {
	if r.Rate == 0 {
		return Need{Live: r.Live}
	}
	wire := Wire(*r)
	at := func(up, overhead float64) units.Bitrate {
		return (r.Rate + (wire - r.Rate).Times(up)).Times(1 + overhead)
	}
	// A rough link is measured less well, so its hysteresis is wider.
	n := Need{Live: r.Live, Wire: wire, Keyframe: r.Keyframe, Stay: Band{at(stayFrom, overhead/2), at(stayTo, overhead/2)}}
	if room > 0 {
		inTime := r.Keyframe.Over(room).Times(1.05 * Share)
		n.Climb = Band{max(at(climbFrom, overhead), inTime), max(at(climbTo, overhead), inTime.Times(1.05))}
	}
	return n
}

// Highest returns the highest live layer up to limit, or else the lowest live one, or NoLayer.
func (n *Needs) Highest(limit media.Layer) media.Layer {
	best := media.NoLayer
	for l := media.Base; l < media.MaxLayers; l++ {
		if n[l].Live && (l <= limit || best == media.NoLayer) {
			best = l
		}
	}
	return best
}

// Above returns the next live layer above l whose rate is known, or NoLayer.
func (n *Needs) Above(l media.Layer) media.Layer {
	for l++; l < media.MaxLayers; l++ {
		if n[l].Live && n[l].Wire > 0 {
			return l
		}
	}
	return media.NoLayer
}

// Within returns the highest live layer up to limit that may stay under target, or else the lowest.
func (n *Needs) Within(limit media.Layer, target units.Bitrate) media.Layer {
	for limit > media.Base && (!n[limit].Live || n[limit].Stay.To > target) {
		limit--
	}
	return n.Highest(limit)
}
