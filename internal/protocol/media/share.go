package media

import "github.com/steadycast/steadycast/internal/base/units"

// Share returns the camera as it is now, for another goroutine to read while this one goes on
// writing. No packet is copied: the writer just never reuses the memory of one that it has shared.
// The copy must not be appended to.
func (c *Camera) Share() Camera {
	for l := range c.Tracks {
		c.Tracks[l].shared = c.Tracks[l].head
	}
	return *c
}

// leaveRing leaves a full ring to those who share it, and takes along what may still be sent.
// The new one has a quarter free, so that this is seldom needed.
func (t *Track) leaveRing(now units.Instant) {
	// A source that is late has only old packets, of which the newest are yet to be looked at.
	for int(t.head-t.tail) > len(t.slots)/2 && now.Sub(t.slot(t.tail).Captured) >= keep {
		t.tail++
	}
	slots := len(t.slots)
	if int(t.head-t.tail) > slots*3/4 && slots <= maxSlots {
		slots *= 2
	}
	t.tail = max(t.tail, t.head-maxSlots)
	t.renew(slots)
}
