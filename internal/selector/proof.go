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
	Climb                              unfinished
}

// unfinished is a climb that was under way. A viewer has ten seconds from a fault
// to be on its layer, which leaves no time to start again.
type unfinished struct {
	Trying, Passed media.Layer // Trying is Base if there is none
	CarriedKbps    uint16
}

func kbps(rate units.Bitrate) uint16 { return uint16(min(rate/units.Kbps, 1<<16-1)) }

// Save implements Policy.
func (s *Selector) Save() []byte {
	climbing := s.unfinished
	if p := &s.prober; p.purpose == climb && !p.trial.Contested {
		climbing = unfinished{p.layer, p.passed, kbps(p.trial.Capacity())}
	}
	crowded, alone := s.crowd.known && s.crowd.sure, s.alone.layer
	if s.alone.presumed && !crowded {
		alone = s.proved // it rests on a suspicion, and one who is alone would bid for all of it at once
	}
	saved, _ := binary.Append(nil, binary.BigEndian, proof{ // cannot fail: every field has a fixed size
		CapacityKbps: kbps(s.link.capacity), Climb: climbing,
		Proved: s.proved, Alone: alone, Searched: s.link.searched, Failures: s.memory.failures,
		Saturated: s.link.saturated, Policed: s.link.policed, Rough: s.link.rough, Crowded: crowded,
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
	s.resumed, s.crowd.resumed, s.unfinished = true, true, p.Climb
	if p.Crowded {
		s.member.Rejoin(now)
	}
	s.gcc.Reset(s.link.capacity)
	s.memory = recall(now, p.Failures)

	// Hundreds of viewers arrive together after a failover. Their probes must not.
	spread := time.Duration(s.random.Float64() * float64(auditEvery/2))
	s.prober.audits, s.prober.climbs = schedule{now, soonest + spread}, schedule{now, soonest + spread}
	// One that was still on its way up goes on at once.
	s.alone = claim{layer: min(max(p.Proved, p.Alone, s.proved), media.MaxLayers-1), at: now, presumed: p.Crowded}
	if s.proved < s.alone.layer || !p.Saturated {
		s.memory, s.prober.climbs.gap = memory{}, spread/8
	} else if !p.Crowded && s.proved == media.Base {
		s.prober.climbs.gap = spread / 4 // the limit may be one unlucky trial's, and there is no time to be sure of it slowly
	}
}

// fitToCamera lowers a resumed proof if this camera's layers are larger than
// those that it was made with, and hastens the next climb if that may well pass.
func (s *Selector) fitToCamera(v *View) {
	s.resumed = false
	layer, climbs := s.choice(v), &s.prober.climbs
	if s.link.capacity != 0 && v.Ladder[layer].Rate > s.link.capacity { // a first climb has yet to measure any
		s.proved = Fitting(&v.Ladder, layer, s.link.capacity)
		s.alone.layer, s.unfinished = s.proved, unfinished{}
	} else if next := Above(&v.Ladder, layer); next != media.NoLayer && s.link.capacity >= s.link.toClimb(v.Ladder[next]).Times(0.9) {
		climbs.gap /= 8
	}
	// A layer that the link was measured to fit, and only the last camera did not send, needs no second trial.
	for l := Above(&v.Ladder, s.alone.layer); l != media.NoLayer && !s.crowd.known; l = Above(&v.Ladder, l) {
		if s.memory.failures[l] > 0 || s.link.capacity < max(s.link.toClimb(v.Ladder[l]), s.keyframeNeeds(v, l)) {
			break
		}
		s.alone.layer = l
	}
}

// finishClimb takes up a climb where the last relay left it, and reports whether there was one.
func (s *Selector) finishClimb(now units.Instant, v *View) bool {
	u, layer := s.unfinished, s.choice(v)
	s.unfinished = unfinished{}
	if u.Trying <= max(layer, s.alone.layer) || u.Trying >= media.MaxLayers || v.Ladder[u.Trying].Rate == 0 || !s.mayTry(now, v, u.Trying) {
		return false
	}
	s.prober.passed = max(min(u.Passed, u.Trying-1), media.Base)
	s.beginClimb(v, u.Trying, max((units.Bitrate(u.CarriedKbps)*units.Kbps).Times(0.9), Wire(v.Ladder[layer]).Times(1.05)))
	return true
}
