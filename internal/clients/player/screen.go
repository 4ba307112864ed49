package player

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/playout"
)

const (
	// toDecode is set aside for decoding a frame.
	toDecode = 30 * time.Millisecond
	// toShow, with the gate's own slack, is two refreshes of a screen: what a compositor takes to show what is drawn.
	toShow = 30 * time.Millisecond
	// A decoder that takes this long is to blame for a late frame.
	slowDecode = 100 * time.Millisecond
)

// screen has the last word on what is drawn. The gate passed a frame before
// it was decoded, and the page may have stalled or slept since.
type screen struct {
	sleep   playout.Sleep
	cadence cadence
	motion  motion
	badge   badge
	burden  burden
	// captured is that of the frame on the screen.
	captured units.Instant
	// decoding is how long frames have lately taken from the gate until they could be drawn.
	decoding time.Duration
	// When the decoder last refused a frame, or made one late.
	undecodedAt units.Instant
	refusedAt   units.Instant // a frame that came too old, though it was decoded at once
	// Whether the viewer can date frames, and when it last ceased to.
	dated       bool
	disprovedAt units.Instant
	gracedAt    units.Instant // when the frames' grace last changed
}

// follow takes whether the viewer can date frames. One from the future may be the only sign that both our
// clocks have stood still, and then those that were dated before it are older than they seemed.
func (s *screen) follow(now units.Instant, dated bool) {
	if s.dated && !dated {
		s.disprovedAt = now
		s.motion.until, s.motion.runUntil, s.badge.until = min(s.motion.until, now), min(s.motion.runUntil, now), min(s.badge.until, now)
	}
	s.dated = dated
}

// allow takes the grace of a frame that goes to the decoder.
func (s *screen) allow(now units.Instant, grace time.Duration) {
	if grace != s.motion.grace {
		s.motion.grace, s.motion.runFrom, s.gracedAt = grace, 0, now
	}
}

// starved reports whether the picture stands still for frames that pass the gate with no time left to be shown.
func (s *screen) starved(now units.Instant) bool {
	return now > s.motion.until && now.Sub(s.refusedAt) < scrap
}

// undecoded notes a frame that the decoder refused, or made late.
func (s *screen) undecoded(now units.Instant) {
	s.undecodedAt = now
	s.burden.lost++
}

// draw implements Player.Draw. A frame that is not drawn has still been decoded, so the next needs no keyframe.
func (s *screen) draw(now units.Instant, wall int64, captured, delivered units.Instant, credit time.Duration) bool {
	captured = captured.Add(-s.sleep.Since(captured, now, wall))
	if captured <= s.disprovedAt || delivered < s.gracedAt {
		return false
	}
	s.decoding += (min(now.Sub(delivered), toDecode) - s.decoding) / 16
	if !playout.Fresh(now.Add(toShow), captured, s.motion.grace) {
		if now.Sub(delivered) >= slowDecode {
			s.undecoded(now)
		} else {
			s.refusedAt = now
		}
		return false
	}
	s.captured = captured.Add(-credit) // an operator's word may let a frame be drawn, but proves nothing
	resumed := s.motion.draw(now, captured, &s.cadence)
	if s.cadence.known() && s.motion.grace == 0 { // the first frame does not say how long it must last
		s.badge.draw(now, s.captured, &s.cadence, resumed, s.motion.until)
	} else {
		s.badge.until, s.badge.freshUntil = min(s.badge.until, now-1), 0
	}
	return true
}
