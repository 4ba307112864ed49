package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// haste paces the Pings that are sent out of turn, for a viewer or a relay that is waiting for a reading.
// One serves all who came before it, and they are never closer than soonest, however many come.
type haste struct {
	sent units.Instant
	wait time.Duration // for an answer, before the next
}

// hurry asks for the camera's clock if somebody is waiting for it, and returns when to call it again.
func (s *Session) hurry(now units.Instant) units.Instant {
	if s.camera == nil || s.guest || !s.camera.Readings.Awaited() {
		return units.Never
	}
	h, wanted := &s.steered.haste, s.camera.Readings.Wanted
	// Only a Ping with a later stamp is known to have left after the question came.
	after := wanted.Add(time.Millisecond - wanted.Sub(0)%time.Millisecond)
	if h.sent < after {
		h.wait = 0
	}
	if h.wait >= pingEvery {
		return units.Never
	}
	if due := max(after, h.sent.Add(max(h.wait, soonest))); now < due {
		return due
	}
	s.ping(now)
	h.sent, h.wait = now, max(2*h.wait, soonest)
	return now.Add(h.wait)
}

func (s *Session) ping(now units.Instant) {
	urgent := s.Relayed && s.camera != nil && !s.guest && s.camera.Readings.Awaited()
	s.send(control.Ping{Sent: control.StampAt(now), Urgent: urgent}.Append(s.datagram[:0]))
}

// passReading gives the camera this session's newest reading, if that is of the camera's clock.
func (s *Session) passReading() {
	if t := s.steered; t.readingOf == 0 || t.readingOf == s.timeline {
		s.camera.Readings.Take(t.reading)
	}
}

// stamped notes that a stock encoder's frames may have been given timestamps up to t, which no later reading of our clock can date.
func (s *Session) stamped(t media.Timestamp) {
	s.camera.Readings.Remote = false // a pull may have brought our own timeline back to us
	if from := &s.camera.Readings.Newest.From; *from == 0 || t.Sub(*from) >= 0 || from.Sub(t) > time.Minute {
		*from = max(t+1, 1)
	}
}

// noteWaiting counts a stock encoder's frames as stamped if they have to wait here, since a pause may come meanwhile.
// A stream's first are not, or no viewer could date the keyframe that opens it.
func (s *Session) noteWaiting(arrived units.Instant, st *stream) {
	if x := st.stranger; x != nil && x.stampedAt != 0 && (st.buffer.HasHoles() || !st.dated()) {
		s.stamped(s.foreign.read(arrived))
	}
}
