package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// AskClock takes a Ping that came before the feed was made, and was answered without the camera's clock.
func (f *Feed) AskClock(arrived units.Instant, sent control.Stamp) {
	f.answerer.Ask(arrived, control.Ping{Sent: sent}, f.Camera)
}

// AwaitsReading reports whether Advance must be called when a reading of the camera's clock has come.
func (f *Feed) AwaitsReading() bool { return f.answerer.Waiting() }

// tellClock puts the camera's clock in a Ping's Pong, if that is proved. It is read as of
// the Ping's arrival, or a relay that is slow to read would make every frame seem late.
func (f *Feed) tellClock(arrived units.Instant, ping control.Ping, pong *control.Pong) {
	if f.answerer.Answer(arrived, ping, f.Camera, pong) {
		pong.Clock += f.timeline.offset
	} else {
		pong.Clock, pong.HasClock, pong.Since = 0, false, 0
	}
}

// sendDeferred tells the camera's clock to a viewer that has waited for it, and returns when to call it again.
func (f *Feed) sendDeferred(now units.Instant) units.Instant {
	due := f.answerer.Due(f.Camera)
	if now < due {
		return due
	}
	pong := f.pong(now, control.Ping{})
	f.answerer.Defer(now, &pong)
	f.sendControl(pong.Append(f.head[:0]))
	return f.answerer.Due(f.Camera)
}

// datable returns the earliest capture of a frame that the viewer is sure to be able to date, if it is to start with
// one that is here already. A relay's own clock dates none from before it was read, and a new session has only just asked.
func (f *Feed) datable(now units.Instant) units.Instant {
	if f.Steered && f.Camera.Readings.Newest.From != 0 && now.Sub(f.Opened) < time.Second {
		return now
	}
	return f.Opened
}
