package media

import "github.com/steadycast/steadycast/internal/base/units"

// Share returns the camera as it is now, for another goroutine to read while this one goes on writing.
// No packet is copied: until Reclaim, the writer reuses the memory of none that a copy shows. The copy must not be appended to.
func (c *Camera) Share(now units.Instant) Camera {
	shared := *c
	for l := range c.Tracks {
		// It leaves out what is too old to send, which is what the writer will soon want to reuse.
		// But a source that is late has nothing else, and its readers must see that.
		t, s := &c.Tracks[l], &shared.Tracks[l]
		s.tail = max(s.tail, t.sharedLast)
		for int(s.head-s.tail) > len(s.slots)/2 && now.Sub(s.slot(s.tail).Captured) >= keep+t.grace {
			s.tail++
		}
		if t.sharedLast = s.tail; !t.shared {
			t.shared, t.sharedFrom = true, s.tail
		}
	}
	return shared
}

// Reclaim says that no copy which has been made so far will be read again.
func (c *Camera) Reclaim() {
	for l := range c.Tracks {
		c.Tracks[l].shared = false
	}
}

// makeRoom frees a slot of a full ring.
func (t *Track) makeRoom(now units.Instant) {
	switch n, shared := len(t.slots), t.shared && t.tail >= t.sharedFrom; {
	case n == 0 || n < maxSlots && (shared || now.Sub(t.slot(t.tail).Captured) < keep+t.grace):
		t.renew(max(16, 2*n))
	case shared: // so the ring is left to its readers
		t.tail = t.head - maxSlots
		t.renew(2 * maxSlots)
	default:
		t.tail++
	}
}
