package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// harmfulDelay is the wait, here and on the way, beyond which viewers begin to suffer.
	harmfulDelay = 120 * time.Millisecond

	// A fall shows once the uplink has been full for leastFull, and has meanwhile
	// delivered less than the layers' mean rate by shortfall.
	leastFull, shortfall = 250 * time.Millisecond, 50 * time.Millisecond
	// A TCP flow that starts up takes the link for less than this, and gives way.
	slowStart = 1300 * time.Millisecond

	// Strain is time in which harm went on. Calm makes up for only a part of its own length.
	mostStrain, relief = 1500 * time.Millisecond, 4
	// It counts for less behind a queue that may yet prove to be TCP's, and for more
	// when a frame has gone stale, since that hides the shortfall.
	patientStrain, breakStrain = 0.6, 700 * time.Millisecond
	// After a shed or a silence, an uplink that is only just enough needs this long to catch up.
	catchUp = 3 * time.Second
)

// shortage notices that the uplink is too little for its layers. A queue alone
// proves nothing: a keyframe builds one on any uplink that is only just enough.
// So it goes by a fall, in which too little is delivered, or by strain, in which
// enough is, but it never catches up.
type shortage struct {
	full   bool
	spell  delivery      // since it became full
	began  time.Duration // the delay then
	strain time.Duration
}

// observe takes a reading, and reports whether a layer must go and what the uplink carries.
func (s *shortage) observe(r reading, f *flight, l load, g *governor) (capacity units.Bitrate, short bool) {
	need, delay := l.needs[g.carried()], r.queue+l.backlog
	patient, overflowing := g.besideTCP() || g.rival.mayYield(f.bottleneck.ceiling()), f.losses.overflowing
	late := delay > l.spare || delay > harmfulDelay+need.keyframeWait() && !g.besideTCP()
	switch {
	case l.broke && !patient && !r.resumed:
		s.strain += breakStrain
	case overflowing && g.cluster.ID == 0 && (!g.besideTCP() || f.gauge.Loss.Recent() > 0.25), late && (!patient || delay > l.spare):
		s.strain += r.span
	case late:
		s.strain += time.Duration(patientStrain * float64(r.span))
	default:
		s.strain -= min(max(s.strain, -r.span), r.span/relief) // toward zero
	}
	s.strain = min(s.strain, mostStrain)
	short = s.strain == mostStrain

	if !s.fallsBehind(r, r.queue > 0 || overflowing, need.least) {
		if s.spell.span == 0 {
			s.began = delay
		}
		return need.least, short
	}
	least, harmful := leastFull, harmfulDelay
	switch {
	case g.besideTCP():
		return s.spell.rate(), short
	case patient:
		least, harmful = slowStart, l.spare*3/4
	case g.rival.present:
		// If the delay is draining, neighbours have shed, and we deliver little only since we wait.
		harmful = max(harmful, s.began*4/5)
	}
	return s.spell.rate(), short || s.spell.span >= least && (delay > harmful || overflowing)
}

// fallsBehind reports whether a full uplink has long delivered less than need.
func (s *shortage) fallsBehind(r reading, full bool, need units.Bitrate) bool {
	s.spell.span, s.spell.bytes = s.spell.span+r.span, s.spell.bytes+r.bytes
	behind := need.In(s.spell.span) - s.spell.bytes
	// A first reading's span began before the spell did. And an uplink that is
	// keeping up must not save that up against a fall.
	if !full || !s.full || behind < 0 {
		s.spell = delivery{}
	}
	s.full = full
	return s.spell.span >= leastFull && behind > need.In(shortfall)
}

// interrupt ends the spell, across which nothing can be measured.
func (s *shortage) interrupt() { s.full, s.spell = false, delivery{} }

// resume allows for the backlog that a silence has left.
func (s *shortage) resume() { s.strain = min(s.strain, -catchUp/2) }

// forgive starts afresh, with a backlog to clear.
func (s *shortage) forgive() { *s = shortage{strain: -catchUp} }
