package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/budget"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// How fast a probe goes rests on the rates that the camera claims, and how long it lasts on what
// the viewer reports. Neither can be checked: an honest camera that looks at a wall sends a
// fraction of its rate. So padding has a ceiling that rests on neither, only on real video.
const (
	// Each byte of video earns so many of padding, since a faster layer takes a faster probe.
	paddingPerVideo = 2
	// The probe for a layer can be as large as three seconds of it, and proves nothing if it is cut short.
	// So the burst is deeper for a camera that has really sent a fast layer, up to deepestBurst.
	burstSeconds, deepestBurst = 4, 16_000_000
	// A relay that pulls the camera sees only the layers in demand. After a cut, all are for this long.
	lookAboveFor = 15 * time.Second
	// Cuts within oneCut are of one probe. The next, within cutMemory, waits for the whole burst.
	oneCut, cutMemory = time.Second, time.Minute
)

// paddingLimit is in bytes: 8 Mbps, after a burst that holds a ramp up to 40 Mbps.
var paddingLimit = budget.Limit{PerSecond: 1_000_000, Burst: 4_000_000}

// padding is what a feed has lately sent to fill its trains, whether as zeros or as parity.
type padding struct {
	spent budget.Account
	cutAt units.Instant // when it last ran out
	// outgrown is when it did so though there was no more to wait for: the burst was the deepest, or the probe was a second one.
	outgrown units.Instant
}

func (p *padding) cut(now units.Instant, owed int64) {
	if owed >= deepestBurst || p.cutLately(now) && now.Sub(p.cutAt) > oneCut {
		p.outgrown = now
	}
	p.cutAt = now
}

func (p *padding) cutLately(now units.Instant) bool {
	return p.cutAt != 0 && now.Sub(p.cutAt) < cutMemory
}

// mayPad reports whether anything is left under the ceiling.
func (ln *link) mayPad(now units.Instant) bool {
	owed := ln.padding.spent.Owes(now, paddingLimit)
	if owed < paddingLimit.Burst || owed < min(burstSeconds*int64(ln.Camera.BusiestSecond(now)), deepestBurst) {
		return true
	}
	ln.padding.cut(now, owed)
	return false
}

// evidence returns the layers that must reach this relay, to show that they deserve a deeper burst.
func (ch *chooser) evidence(now units.Instant) (layers media.LayerSet) {
	if cut := ch.link.padding.cutAt; cut == 0 || now.Sub(cut) > lookAboveFor {
		return 0
	}
	for l := ch.plan.view.Ladder.Above(ch.plan.decision.Layer); l != media.NoLayer; l = ch.plan.view.Ladder.Above(l) {
		layers = layers.With(l)
	}
	return layers
}

// scarce reports whether a probe that began now might have to be cut short.
func (p *padding) scarce(now units.Instant) bool {
	owed := p.spent.Owes(now, paddingLimit)
	return owed > paddingLimit.Burst/2 || p.cutLately(now) && owed > paddingLimit.Burst/16
}

func (p *padding) sent(now units.Instant, size units.Bytes) {
	p.spent.Spend(now, paddingLimit, int64(size))
}

func (p *padding) earn(now units.Instant, video units.Bytes) {
	p.spent.Spend(now, paddingLimit, -paddingPerVideo*int64(video))
}
