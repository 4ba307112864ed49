package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// A new session is greeted with a Pong, whose stamp saves the viewer a round
// trip. It waits greetAfter, so as not to overtake the end of the handshake,
// and is repeated until the viewer is heard, which a slow relay does late.
const greetAfter, greetEvery, greetings = time.Millisecond, 100 * time.Millisecond, 8

// A Ping that waited longer than stalePing to be read gets no answer. After a
// pause there are dozens, and the viewer's link is busy with another relay.
const stalePing = time.Second

// activation is a steered viewer's way from its session's opening to a feed.
type activation struct {
	greetAt   units.Instant
	greetings int           // still to send
	grace     time.Duration // that its Pings ask for
	// kept is a Ping that came before startAt, when the viewer's last relay has stopped and TCP's window is open.
	kept    control.Ping
	keptAt  units.Instant
	startAt units.Instant
}

// advanceActivation greets a viewer that has not been heard, and starts one
// whose wait is over. It returns when to call it again.
func (w *watcher) advanceActivation(now units.Instant) units.Instant {
	switch {
	case w.greetings > 0:
		if now >= w.greetAt {
			w.greetAt, w.greetings = now.Add(greetEvery), w.greetings-1
			w.answer(now, 0)
		}
		return w.greetAt
	case w.startAt == 0:
	case now < w.startAt:
		return w.startAt
	case w.r.postpones(&w.Task, w):
	default:
		grant := w.kept
		grant.Sent = 0 // it has been answered, but for the camera's clock
		if w.activate(now, now, grant); w.feed != nil {
			w.feed.AskClock(w.keptAt, w.kept.Sent)
			w.outlet.askThrough(now)
		}
	}
	return units.Never
}

func (w *watcher) ping(now, arrived units.Instant, body []byte) {
	ping, err := control.ParsePing(body)
	w.grace = ping.Grace
	if w.grace > 0 {
		w.outlet.delayed = true
	}
	switch w.echoCheck(&ping); {
	case err != nil:
		w.r.counts.BadMessages++
	case ping.Epoch == control.Farewell:
		if w.feed != nil {
			w.feed.Farewell()
		}
		w.retire(now)
		w.answer(now, ping.Sent)
	case now.Sub(arrived) > stalePing:
	case ping.Epoch == control.Standby || w.retired:
		w.answer(now, ping.Sent)
	case w.feed == nil && w.r.zoned() && !w.claimSeat(now):
		w.turnAway(now) // a zone's viewers compete for the last seats, and one that has none must look elsewhere at once
	case w.feed == nil && w.mustWait(now, arrived, ping):
		w.answer(now, ping.Sent)
	default:
		w.activate(now, arrived, ping)
	}
}

// mustWait keeps an activation that has come early, and reports whether it has.
// The time is used to fetch the camera.
func (w *watcher) mustWait(now, arrived units.Instant, ping control.Ping) bool {
	if w.startAt == 0 {
		w.startAt = max(w.r.callIn(now, ping.Bond, ping.Wait), w.warmup.opens).Add(w.joinInflux(now))
		w.camera.seek(now)
	}
	w.kept, w.keptAt = ping, arrived
	return now < w.startAt
}

// activate gives a Ping with an epoch to the feed, which it starts if need be.
func (w *watcher) activate(now, arrived units.Instant, ping control.Ping) {
	r, c := w.r, w.camera
	c.gather(now, w.primary)
	if !w.sit() {
		w.refuse(now)
		return
	}
	if w.feed == nil {
		w.start(now)
	}
	var surety *feed.Surety
	if now.Sub(arrived) < stall { // a relay that reads late lives on its credit, and keeps it
		surety = r.suretyOf(now, w.partner)
	}
	w.feed.Pledge(surety)
	w.feed.SetGrace(r.allow(w.grace))
	w.feed.Receive(now, arrived, ping.Append(r.buffer[:0]))
	w.outlet.askThrough(now)
	w.offerRoute()
}

// answer sends the Pong of a session that has no feed to do it.
func (w *watcher) answer(now units.Instant, echo control.Stamp) {
	pong := control.Pong{Echo: echo, Layer: media.NoLayer, Why: control.Starting}
	switch {
	case w.retired:
		pong.Epoch = control.Farewell
	case w.feed != nil:
		return // an old Ping, overtaken by the activation
	case !w.outlet.isFlowing(now):
		pong.Why = control.NoCamera
	}
	w.r.pong(now, w.id, pong)
}
