package client

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/playout"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/viewer"
)

// lastWord stands between a viewer's machine and its application. The machine
// judged a frame by the time at which its turn began. Since then the process may
// have waited for a core, or the application may have dwelt on the frame before.
type lastWord struct {
	clock skew
	now   func() units.Instant
	both  func() (now units.Instant, wall int64)
	show  func(Frame)
	sleep playout.Sleep
}

// bothClocks reads the monotonic clock, and the wall clock in Unix nanoseconds.
func bothClocks() (now units.Instant, wall int64) {
	t := time.Now()
	return transport.InstantOf(t), t.UnixNano()
}

func (w *lastWord) deliver(_ units.Instant, f media.Frame, from viewer.Source) bool {
	captured := w.clock.actual(f.Captured)
	frame := Frame{
		Layer: int(f.Layer), Keyframe: f.Keyframe, Captured: transport.TimeOf(captured), Data: f.Data,
		Codec: f.Codec, Timestamp: uint32(f.Timestamp),
		Camera: from.Camera, Relay: string(from.Relay), Session: uint64(from.Session),
	}
	now, wall := w.both()
	captured = captured.Add(-w.sleep.Since(captured, now, wall))
	// A stall after this reading is the application's own, so nothing else belongs there.
	if !playout.Fresh(w.now(), captured) {
		return false
	}
	w.show(frame)
	return true
}
