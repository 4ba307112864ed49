package client

import (
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/playout"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

// lastWord stands between a viewer's machine and its application. The machine
// judged a frame by the time at which its turn began. Since then the process may
// have waited for a core, or the application may have dwelt on the frame before.
type lastWord struct {
	clock          skew
	now            func() units.Instant
	both           func() (now units.Instant, wall int64)
	show           func(Frame)
	sleep          playout.Sleep
	starved        starvation
	keyframeWanted atomic.Bool
	shared         *claim // nil unless two Viewers serve one application
}

// bothClocks reads the monotonic clock, and the wall clock in Unix nanoseconds.
func bothClocks() (now units.Instant, wall int64) {
	t := time.Now()
	return transport.InstantOf(t), t.UnixNano()
}

// timeOf returns an instant as a time whose wall clock reading is true now, whatever
// sleeps and steps there have been since the process began.
func timeOf(t units.Instant) time.Time {
	now := time.Now()
	return now.Add(t.Sub(transport.InstantOf(now)))
}

func (w *lastWord) deliver(_ units.Instant, f media.Frame, from viewer.Source) bool {
	if w.shared == nil {
		return w.showIfFresh(f, from)
	}
	return w.shared.offer(w.now, f, func() bool { return w.showIfFresh(f, from) })
}

func (w *lastWord) showIfFresh(f media.Frame, from viewer.Source) bool {
	if w.keyframeWanted.Swap(false) && !f.Keyframe {
		return false // a gap, which the machine mends with a keyframe
	}
	captured := w.clock.actual(f.Captured)
	frame := Frame{
		Layer: int(f.Layer), Keyframe: f.Keyframe, Data: f.Data, Rotation: f.Rotation.Degrees(),
		Codec: f.Codec, Timestamp: uint32(f.Timestamp),
		Camera: from.Camera, Relay: string(from.Relay), Session: uint64(from.Session),
		Basis: Basis(f.Origin.Basis.String()), Publisher: f.Origin.Name, Run: f.Origin.Run, Delayed: f.Grace > 0,
	}
	frame.Telemetry, _ = checked(f.Telemetry) // a publisher may send anything
	now, wall := w.both()
	captured = captured.Add(-w.sleep.Since(captured, now, wall))
	if frame.Reached = timeOf(captured.Add(-f.Credit)); frame.Basis == Capture {
		frame.Captured = frame.Reached
	}
	// A stall after this reading is the application's own, so nothing else belongs there.
	if !playout.Fresh(w.now().Add(w.starved.margin()), captured, f.Grace) {
		return false
	}
	w.show(frame)
	return true
}

// watchful is a viewer's machine that is told what the process notices of its own clocks.
type watchful struct {
	*viewer.Viewer
	last *lastWord
}

// newWatchful makes a machine whose frames go to last.
func newWatchful(c viewer.Config, shell session.Shell, last *lastWord) watchful {
	c.Deliver, last.sleep.Grace = last.deliver, media.GraceFor(c.Delay)
	machine := viewer.New(c, shell)
	last.sleep.Woke = func(now units.Instant, slept time.Duration) { machine.Slept(last.clock.local(now), slept) }
	return watchful{machine, last}
}

func (w watchful) Advance(now units.Instant) units.Instant {
	w.last.sleep.Read(w.last.both())
	w.Hasten(w.last.starved.woken(now))
	next := w.Viewer.Advance(now)
	w.last.starved.due = max(now, next)
	return next
}
