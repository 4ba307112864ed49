package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// AskClock takes a Ping that came before the feed was made, and was answered without the camera's clock.
func (f *Feed) AskClock(arrived units.Instant, sent control.Stamp) {
	f.signals.answerer.Ask(arrived, control.Ping{Sent: sent}, f.link.Camera)
}

// AwaitsReading reports whether Advance must be called when a reading of the camera's clock has come.
func (f *Feed) AwaitsReading() bool { return f.signals.answerer.Waiting() }

// tellClock puts the camera's clock in a Ping's Pong, if that is proved. It is read as of
// the Ping's arrival, or a relay that is slow to read would make every frame seem late.
func (sg *signals) tellClock(arrived units.Instant, ping control.Ping, pong *control.Pong) {
	if sg.answerer.Answer(arrived, ping, sg.link.Camera, pong) {
		pong.Clock += sg.track.timeline.offset
	} else {
		pong.Clock, pong.HasClock, pong.Since = 0, false, 0
	}
}

// sendDeferred tells the camera's clock to a viewer that has waited for it, and returns when to call it again.
func (sg *signals) sendDeferred(now units.Instant) units.Instant {
	due := sg.answerer.Due(sg.link.Camera)
	if now < due {
		return due
	}
	pong := sg.pong(now, control.Ping{})
	sg.answerer.Defer(now, &pong)
	sg.link.sendControl(pong.Append(sg.link.head[:0]))
	return sg.answerer.Due(sg.link.Camera)
}

// datable returns the earliest capture of a frame that the viewer is sure to be able to date, if it is to start with
// one that is here already. A relay's own clock dates none from before it was read, and a new session has only just asked.
func (tr *track) datable(now units.Instant) units.Instant {
	if tr.link.Steered && tr.link.Camera.Readings.Newest.From != 0 && now.Sub(tr.link.Opened) < time.Second {
		return now
	}
	return tr.link.Opened
}
