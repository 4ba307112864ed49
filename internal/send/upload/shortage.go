package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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

	// Beside BBR a shallow queue overflows all the time. Repairs make good up to this share of packets.
	repairable = 0.25
)

// owner is whose traffic the uplink's queue is made of.
type owner uint8

const (
	ours owner = iota
	ofOthers
	maybeOfTCP
	ofTCP
)

// symptoms is what is known of the link, beside a reading.
type symptoms struct {
	queue       owner
	overflowing bool
	loss        float64 // the recent share of packets
	marginal    bool
}

// marginal reports whether a link of that rate, and surely no more than most, is about as fast as need.
// It will then do harm sooner or later. Batching can make a link seem slow, but not so exactly that.
func marginal(need, rate, most units.Bitrate) bool {
	return most < need.Times(climbFrom) && rate > need.Times(0.95)
}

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
func (s *shortage) observe(r reading, l load, n need, link symptoms) (capacity units.Bitrate, short bool) {
	s.strain = min(s.strain+s.harm(r, l, n, link), mostStrain)
	short = s.strain == mostStrain

	delay := r.queue + l.backlog
	if !s.fallsBehind(r, r.queue > 0 || link.overflowing, n.least) {
		if s.spell.span == 0 {
			s.began = delay
		}
		return n.least, short
	}
	switch link.queue {
	case ours:
		short = short || delay > harmfulDelay || link.overflowing
	case ofOthers: // if the delay is draining, they have shed, and we deliver little only since we wait
		short = short || delay > max(harmfulDelay, s.began*4/5) || link.overflowing
	case maybeOfTCP:
		short = short || s.spell.span >= slowStart && delay > l.spare*3/4
	}
	return s.spell.rate(), short
}

// harm returns what a reading adds to the strain.
func (s *shortage) harm(r reading, l load, n need, link symptoms) time.Duration {
	delay, patient := r.queue+l.backlog, link.queue >= maybeOfTCP
	late, lossy := delay > harmfulDelay+n.keyframeWait(), link.overflowing
	if link.queue == ofTCP {
		late, lossy = false, lossy && link.loss > repairable
	}
	switch {
	case l.broke && !patient && !r.resumed:
		return breakStrain
	case link.marginal, lossy, delay > l.spare, late && !patient:
		return r.span
	case late:
		return time.Duration(patientStrain * float64(r.span))
	}
	return -min(max(s.strain, -r.span), r.span/relief) // toward zero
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
