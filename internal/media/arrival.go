package media

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// Arrival is how much of the deadline a layer's keyframes have used when they reach a relay.
// Both ages leave out passing trouble, and are zero until the layer has been seen.
type Arrival struct {
	First time.Duration // the age at which a frame's first packet comes
	Whole time.Duration // and a keyframe's last
}

const (
	// Frames come often, so their age can be that of the last second or two. Keyframes
	// may come only when asked for, and an old reading must not keep a layer unused for good.
	frameMemory, keyframeMemory = time.Second, 15 * time.Second
)

// arrivals measures a Track's Arrival.
type arrivals struct {
	first      units.Least
	firstAt    units.Instant
	spread     units.Least // from the usual first packet to a keyframe's last
	keyframeAt units.Instant
}

func (a *arrivals) add(now units.Instant, p *Packet) {
	if p.First {
		a.first.Add(now, now.Sub(p.Captured), frameMemory)
		a.firstAt = now
	}
	if p.Last && p.Keyframe {
		a.spread.Add(now, now.Sub(p.Captured)-a.first.Value(), keyframeMemory)
		a.keyframeAt = now
	}
}

// Arrival returns how old the track's keyframes are when they are appended.
func (t *Track) Arrival(now units.Instant) (usual Arrival) {
	a := &t.arrivals
	if now.Sub(a.firstAt) < keyframeMemory {
		usual = Arrival{First: a.first.Value(), Whole: a.first.Value()}
	}
	if now.Sub(a.keyframeAt) < 2*keyframeMemory {
		usual.Whole += a.spread.Value()
	}
	return usual
}
