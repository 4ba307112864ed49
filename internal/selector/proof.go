package selector

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// proof is what a viewer carries from one relay to the next. It is not signed:
// a viewer who forges it gets a layer that its link cannot carry, until the
// brake or the first audit takes it away.
type proof struct {
	CapacityKbps                       uint16
	Proved, Alone, Searched            media.Layer
	Saturated, Policed, Rough, Crowded bool
	Failures                           [media.MaxLayers]uint8
}

// Save implements Policy.
func (s *Selector) Save() []byte {
	saved, _ := binary.Append(nil, binary.BigEndian, proof{ // cannot fail: every field has a fixed size
		CapacityKbps: uint16(min(s.link.capacity/units.Kbps, 1<<16-1)),
		Proved:       s.proved, Alone: s.alone.layer, Searched: s.link.searched, Failures: s.memory.failures,
		Saturated: s.link.saturated, Policed: s.link.policed, Rough: s.link.rough, Crowded: s.crowd.known,
	})
	return saved
}

// Resume implements Policy.
func (s *Selector) Resume(now units.Instant, saved []byte) {
	var p proof
	if binary.Read(bytes.NewReader(saved), binary.BigEndian, &p) != nil {
		return
	}
	s.proved, s.inUse = max(min(p.Proved, media.MaxLayers-1), media.Base), now
	s.link = link{
		capacity:  units.Bitrate(p.CapacityKbps) * units.Kbps,
		saturated: p.Saturated, policed: p.Policed, rough: p.Rough, searched: p.Searched,
	}
	s.resumed, s.crowd.resumed = true, true
	if p.Crowded {
		s.member.Rejoin(now)
	}
	s.gcc.Reset(s.link.capacity)
	s.memory = recall(now, p.Failures)

	// Hundreds of viewers arrive together after a failover. Their probes must not.
	spread := time.Duration(s.random.Float64() * float64(auditEvery/2))
	s.prober.audits, s.prober.climbs = schedule{now, soonest + spread}, schedule{now, soonest + spread}
	// One that was still on its way up goes on at once.
	s.alone = claim{layer: min(max(p.Proved, p.Alone, s.proved), media.MaxLayers-1), at: now, presumed: true}
	if s.proved < s.alone.layer || !p.Saturated {
		s.memory, s.prober.climbs.gap = memory{}, spread/8
	}
}

// fitToCamera lowers a resumed proof if this camera's layers are larger than
// those that it was made with.
func (s *Selector) fitToCamera(v *View) {
	s.resumed = false
	if layer := s.choice(v); v.Ladder[layer].Rate > s.link.capacity {
		s.proved = Fitting(&v.Ladder, layer, s.link.capacity)
		s.alone.layer = s.proved
	}
}
