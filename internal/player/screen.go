package player

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/playout"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// toDecode is set aside for decoding a frame.
	toDecode = 30 * time.Millisecond
	// toShow, with the gate's own slack, is two refreshes of a screen: what a compositor takes to show what is drawn.
	toShow = 30 * time.Millisecond
	// A decoder that takes this long is to blame for a late frame.
	slowDecode = 100 * time.Millisecond
	// A source slower than this is not video, and is marked as stopped between its frames.
	slowestInterval = time.Second
)

// screen has the last word on what is drawn. The gate passed a frame before
// it was decoded, and the page may have stalled or slept since.
type screen struct {
	sleep   playout.Sleep
	cadence cadence
	motion  motion
	badge   badge
	// When the decoder last refused a frame, or made one late.
	undecodedAt units.Instant
}

// draw implements Player.Draw. A frame that is not drawn has still been decoded, so the next needs no keyframe.
func (s *screen) draw(now units.Instant, wall int64, captured, delivered units.Instant) bool {
	captured = captured.Add(-s.sleep.Since(captured, now, wall))
	if !playout.Fresh(now.Add(toShow), captured) {
		if now.Sub(delivered) >= slowDecode {
			s.undecodedAt = now
		}
		return false
	}
	resumed := s.motion.draw(now, captured, s.cadence)
	if s.cadence.known() { // the first frame does not say how long it must last
		s.badge.draw(now, captured, s.cadence, resumed, s.motion.until)
	}
	return true
}

// cadence is the time between the camera's frames.
type cadence struct {
	stamp media.Timestamp // of the last frame
	begun bool
	last  time.Duration
	// steady is the shorter of the last two intervals, so a camera that skips a frame is not
	// taken for a slow one. longest is forgotten slowly, since such a camera will skip again.
	steady, longest time.Duration
}

func (c *cadence) known() bool { return c.longest != 0 }

// note takes a frame that goes to the decoder. Others may have been missed before a keyframe.
func (c *cadence) note(frame media.Frame) {
	if c.begun && (!frame.Keyframe || !c.known()) {
		interval := min(frame.Timestamp.Sub(c.stamp), slowestInterval)
		if c.steady = interval; c.known() {
			c.steady = min(interval, c.last)
		}
		c.last, c.longest = interval, max(interval, c.longest*7/8)
	}
	c.stamp, c.begun = frame.Timestamp, true
}
