package bwe

import (
	"encoding/binary"
	"math"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// proof is what a viewer carries from one relay to the next. It is not signed: a
// viewer who forges it gets a layer that its link cannot carry, until GCC takes it away.
// The edge that a sounding has barred follows it, if there is one. A relay that does not know of that reads no further.
type proof struct {
	Low, Likely, Searched kbps
	BucketKB              uint16
	Limited               bool
	Limiter               capacity.Limiter
	Layer                 media.Layer
	Failures              [media.MaxLayers]uint8
	Share                 share.Proof
}

type kbps uint16

func inKbps(rate units.Bitrate) kbps { return kbps(min(rate/units.Kbps, math.MaxUint16)) }

func (k kbps) rate() units.Bitrate { return units.Bitrate(k) * units.Kbps }

// Save returns what has been learnt of the link.
func (p *Policy) Save() []byte {
	e := &p.estimate
	// The layer that it has is proof too, though the lower bound may just have lapsed.
	low := max(e.Low, p.needs[p.selector.Layer()].Stay.To.Times(1/selector.Share))
	saved, _ := binary.Append(nil, binary.BigEndian, proof{ // cannot fail: every field has a fixed size
		Low: inKbps(low), Likely: inKbps(e.Likely), Searched: inKbps(e.Searched),
		BucketKB: uint16(min(e.Bucket/1000, math.MaxUint16)), Limited: e.Limited, Limiter: e.Limiter,
		Layer: p.selector.Layer(), Failures: p.selector.Failures(), Share: p.member.Save(),
	})
	if barred := p.sounding.Barred(); barred != 0 {
		saved = binary.BigEndian.AppendUint16(saved, uint16(inKbps(barred)))
	}
	return saved
}

// Resume takes up what another relay saved.
func (p *Policy) Resume(now units.Instant, saved []byte) {
	var was proof
	n, err := binary.Decode(saved, binary.BigEndian, &was)
	if err != nil {
		return
	}
	if rest := saved[n:]; len(rest) >= 2 {
		p.barredBefore = kbps(binary.BigEndian.Uint16(rest)).rate()
	}
	p.estimate = capacity.Estimate{
		Low: was.Low.rate(), High: capacity.Unbounded, Likely: was.Likely.rate(), Limited: was.Limited,
		Bucket: units.Bytes(was.BucketKB) * 1000, Searched: was.Searched.rate(), Limiter: was.Limiter,
	}
	p.capacity.Resume(now, p.estimate)
	p.member.Resume(now, was.Share)
	p.selector.Resume(now, min(max(was.Layer, media.Base), media.MaxLayers-1), was.Failures)
}

// Recall goes back to what this Policy saved earlier, if it then had a higher layer, and reports whether it has.
func (p *Policy) Recall(now units.Instant, saved []byte) bool {
	var was proof
	if _, err := binary.Decode(saved, binary.BigEndian, &was); err != nil || was.Layer <= p.selector.Layer() {
		return false
	}
	p.rate, p.calm = rateController{}, now
	p.Resume(now, saved)
	return true
}

// Excuse is for a viewer that has stayed through a fault of this relay, and is owed its layer as if it had moved.
func (p *Policy) Excuse(now units.Instant) { p.selector.Excuse(now) }

// Disprove replaces the rate and the layer that Resume took up, since the link has been found to end at a rate far under them.
func (p *Policy) Disprove(now units.Instant, rate units.Bitrate) {
	p.rate = rateController{}
	p.capacity.Resume(now, capacity.Estimate{Likely: rate, High: rate.Times(narrowMiss), Limited: true, Limiter: capacity.Queue})
	p.selector.Resume(now, media.Base, p.selector.Failures())
}
