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
	// A longer gap between frames is a stop, even if the last one is still fresh.
	longestGap = 250 * time.Millisecond
	// A source slower than this is not video, and is marked as stopped between its frames.
	slowestInterval = time.Second
	// Video that stops again within scrap has not really come back.
	scrap = time.Second
)

// screen has the last word on what is drawn, and says for how long it is live. The gate
// passed a frame before it was decoded, and the page may have stalled or slept since.
type screen struct {
	sleep playout.Sleep

	// The last frame given to the decoder, and the time between the camera's frames, or zero if that is unknown.
	stamp    media.Timestamp
	expected bool
	interval time.Duration

	liveUntil   units.Instant // zero if the picture has never been live
	runningFrom units.Instant // since when frames have been drawn without a stop
	stops       int           // in a row, each within a scrap of the last
	runsUntil   units.Instant
	drawnAt     units.Instant
	// marginal says that the relay expects few frames to be on time.
	marginal bool
	// When the decoder last refused a frame, or made one late.
	undecodedAt units.Instant
}

// expect notes a frame that goes to the decoder.
func (s *screen) expect(frame media.Frame) {
	// Frames may have been missed before a keyframe. A camera that skips some now and
	// then is judged by its longer intervals, so a long one is forgotten slowly.
	if s.expected && (!frame.Keyframe || s.interval == 0) {
		s.interval = min(max(frame.Timestamp.Sub(s.stamp), s.interval*7/8), slowestInterval)
	}
	s.stamp, s.expected = frame.Timestamp, true
}

// draw implements Player.Draw. A frame that is not drawn has still been decoded, so the next needs no keyframe.
func (s *screen) draw(now units.Instant, wall int64, captured, delivered units.Instant) (liveUntil units.Instant, ok bool) {
	captured = captured.Add(-s.sleep.Since(captured, now, wall))
	if !playout.Fresh(now.Add(toShow), captured) {
		if now.Sub(delivered) >= slowDecode {
			s.undecodedAt = now
		}
		return 0, false
	}
	if now > s.runsUntil {
		if now.Sub(s.runningFrom) >= scrap {
			s.stops = 0
		}
		s.stops, s.runningFrom = s.stops+1, now
	}
	// A picture must be seen to have stopped before it is late. But a slow or a far camera's frames
	// grow that old before their successors are due, so while those keep time, each is live until then.
	lasts := captured.Add(media.Deadline - toShow)
	if now.Sub(s.drawnAt) <= 2*s.interval {
		lasts = max(lasts, now.Add(s.interval*3/2))
	}
	s.drawnAt, s.runsUntil = now, min(lasts, now.Add(max(longestGap, s.interval*3/2)))
	// The first frame does not say when the next is due. And where only scraps of video get
	// through, calling each live would make the page flash.
	scrappy := s.marginal || s.stops > 2
	if s.interval == 0 || scrappy && now > s.liveUntil && now.Sub(s.runningFrom) < scrap {
		return 0, true
	}
	s.liveUntil = s.runsUntil
	return s.liveUntil, true
}
